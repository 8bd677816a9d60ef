# OPS-2: one node's restart made retention count a step of the clocks

Found by a model tester. A recording that was a minute old was deleted, although four of five nodes had run throughout.

**Cause.** Every node observed the step, but only the sweeping node stored it. If that node restarted first, it was the sweeper again, and knew of no step.

**Fix.** Before an incarnation first applies retention, it asks all live nodes for their steps, and stores them. Until each has answered, it deletes nothing.

**Rejected.** If every node stores its own steps, the sweeper races with them when etcd returns. A heartbeat in etcd, with each unobserved interval counted as a step, would also cover a step while no node ran, but makes each outage and restore delay the deletions that retention promises.

**Cost.** One request to each node per sweeping incarnation. Retention pauses while nodes of 0.3.0 run, since they do not answer.

**Test.** `RetentionClockTest.IgnoresAStepThatTheSweepingNodeHasNotStoredBeforeItsRestart`.
