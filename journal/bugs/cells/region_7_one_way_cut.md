# REGION-7: a cell that received nothing stopped its calls, and was never taken over

Found by a model tester.

**Cause.** Its renewals still arrived, and each rewrote the lease key. The partner took that for a cell that serves.

**Fix.** After five renewals without any answer, a node sends only probes, which have no effect. It renews as soon as one is answered. The fence's rule is unchanged, and `models/takeover.pml` already allows any renewal to be omitted.

**Tests.** `CellLinksTest.TakesOverACellThatSendsAndReceivesNothing` and `RenewsAgainAfterABriefCutFromThePartnerAndTheDirectory`.

**Cost.** Such a takeover begins about 0.5 s later than after a full cut. The first renewal after a cut takes one more round trip within the region.
