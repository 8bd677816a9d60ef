# LINK-7: after a step of an uplink's delay, a crash lost 5 s of speech

Found by a model tester. The promise is 0.5 s.

**Cause.** `TrackAssembler` keeps late packets in memory for 5 s, to tell a stall from a lasting step.

**Fix.** Each segment also has provisional copies of the waiting packets, with the times that they would get if the ledger ended now. Readers use them only from the last segment of a final ledger, which has none unless the writer failed.

| Option | Why not |
|---|---|
| Decide after 200 ms | A delay of 2 s that lasts 3 s and a paused clock look the same until then, so one of them would be 2 s off. |
| Save each packet twice, and merge the copies when reading | The copies can be 5 s apart, so each read would need 5 s more on both sides, and older nodes would play both. |

**Test.** `TrackLedgerTest.ACrashLosesNoMoreSpeechAfterAStepOfTheDelay`

**Cost.** The track segment has one more field, which 0.3.0 ignores. A packet that waits the whole 5 s is stored up to 11 times. By arithmetic, a telephone whose clock pauses in each silence
then takes up to 350 kbps of disk while it speaks. Other senders pay that only for 5 s after a step.
