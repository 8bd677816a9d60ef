# PARTNER-1: a feed that was read in a cell with a slower clock lacked its first seconds

Found by a model tester. It is the other half of [REGION-14](region_14_feed_clock_skew.md).

**Cause.** The feed's start is on the home's clock, but the reader measured the edges against its own.

**Fix.** Each renewal bounds how far a remote home's clock is ahead, and the reader measures all edges against that time. A resumed reader whose position is in its future waits for that estimate, for up to 2 s. The test also showed that a first cursor skipped a packet with exactly its time.

**Test.** `SkewedCellAudioFeedTest.StartsAtTheHomesTimeInCellsWithOtherClocks`

**Cost.** The feed can start one more transit time early. **Open (PARTNER-1b):** with N s of skew, a reader that resumes over N s after its position reads before the first estimate, and can miss speech of the feed's first N s.
