# BOUND-1: long playback queries stalled a node's main thread

Found by a model tester, as a regression of [LOAD-8](../crashes/load_8_unread_responses.md)'s fix. 4,000 requests with queries of 14 kB delayed another call's speech by 10 s.

**Cause.** `PlaybackQueue` compared each request's whole text with those of up to 4,096 waiting reads. Unknown parameters also kept requests from sharing a read.

**Fix.** The key is a SHA-256 digest, and the HLS routes drop the parameters that they do not use.

**Test.** `RecordingRoutesTest.RequestsWithDifferentUnknownParametersShareARead`. The digest's effect is a timing, which only the tester's script shows.

**Cost.** None.
