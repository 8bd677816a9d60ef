# ZONE-2c: a partner that was restored from before its takeover lost the inherited calls' settings

A lead of a model tester, reproduced in simulated time.

**Cause.** The backup had the calls only as copies. A copy was inherited only while its cell's row said `lost`, so the restored partner deleted them as obsolete, and the next request created each call anew without its removals or its lock.

**Fix.** A copy records the partner's generation and its cell's `loss_count`. One of an earlier generation is inherited if that cell has been lost since. The claim discards it if the call has another home. Its recording is not continued a second time, and no record of the takeover is written, since the lost cell would revert confirmed changes by it.

**Tests.** `DamagedCopyTest.BackupFromBeforeTheTakeoverKeepsTheSettings`, `KeepsThemWithoutARequestAfterTheLostCellHasReturned`, and two that inherit nothing.

**Cost.** Two fields are appended to the copy. One that 0.3.0 wrote lacks them, and is still deleted. So is one whose cell another partner is taking over just then, which has the call.
