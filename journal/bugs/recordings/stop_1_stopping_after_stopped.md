# STOP-1: a recording went from `stopped` back to `stopping`

Found by the regional simulation, seed 72001313.

**Cause.** The stop named a `pending_writer` only while the composite ran. After the last leave it named none, although the writer could still be waiting for etcd to open its first ledger. That ledger then followed the answer. If the writer's node failed instead, its video was reported as `no_video`.

**Fix.** `RecordingMonitor` keeps a recording's last composite until the recording ends.

**Tests.** `UncommittedCompositeTest.StaysStoppedIfTheCompositeEndedBeforeTheStop` and `IsMarkedIfItsNodeFailsAfterTheLastLeave`. The seed no longer showed the fault before this fix.

**Cost.** Such a stop waits for one more request and commit.

**Open.** A controller that takes over between the composite's end and the stop does not know that writer (STOP-2, `KnownIssueIsMarkedIfTheControllerAlsoFailsAfterTheLastLeave`).
