# REGION-11: a takeover removed saved speech

Found by a model tester. With the partner cell's clock 20 s behind, the last 10 s of a track disappeared, without a gap.

**Cause.** Readers and the closing writer cut speech at any stop's time. That of an automatic stop is an estimate, here from another cell's clock.

**Fix.** Only a requested stop or a call's end cuts (`FindSpeechCutTime`). A failed ledger's marker reaches past its last segment, whatever the estimate. Playback ends with the latest speech of all ledgers, where it ignored a second ledger that ended up to 0.5 s after the first.

**Test.** `TrackLedgerTest.KeepsSpeechAfterTheEstimatedTimeOfAnAutomaticStop`, `TimelineTest.EndsWithTheLatestSpeechOfAllEdgesAfterAnAutomaticStop`

**Cost.** Playback can be longer than `stopped_at_us` suggests.
