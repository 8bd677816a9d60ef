# OPEN-29: a directory that lost only its last writes gave a call two homes

Found by a model reviewer, by reading. Reproduced in simulated time.

**Cause.** Only the monitors' periodic counters showed a loss, and a claim after the last raise had no witness.

**Fix.** Each write leaves a marker that all monitors check. See [the decision](../../decisions/directory_tail_loss.md), which also has the cost, and the case that no design can detect.

**Tests.** `DirectoryLossTest.LossOfTheLastClaimGivesNoSecondHome` and `MonitorsThatHaveAllRestartedFindTheLossOfTheLastClaim`.
