# REGION-18: a reload whose first join preceded a takeover was not recorded

Found by a model tester. The continuation saved nothing.

**Cause.** The early join made the partner read an empty record, so it did not treat the inherited one as a takeover.

**Fix.** A record without a head does not count, and the timeouts start with the inherited one.

**Cost.** None.

**Test.** `CellTakeoverTest.RecordsAReloadWhoseFirstJoinPrecedesTheTakeover`.
