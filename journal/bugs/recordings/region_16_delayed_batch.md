# REGION-16: speech that waited in the transport was recorded late

Found by a model tester. After a cut between cells, 0.25 s of speech played up to 1.9 s late.

**Cause.** A packet's age was fixed when its batch was sent.

**Fix.** A batch has its monotonic send time, and the receiver adds the excess over the stream's least transit time to each age.

**Test.** `RemoteSpeechReceiverTest.AddsTheWaitInTheTransportToThePacketsAge`

**Cost.** One more field per batch.
