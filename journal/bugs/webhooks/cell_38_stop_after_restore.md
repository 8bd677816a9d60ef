# CELL-38: a recording that began after the backup got no `recording.stopped`

Found by a model tester in random simulations.

**Cause.** Only a call's commit can add an event, and the restored call did not know the recording. The rebuild stopped it in the catalog alone.

**Fix.** Before the completion, the rebuild writes a key for each such recording. Afterwards one node has each call's home add the event, and deletes the key. The event's ID derives from the recording's, so a repeat is harmless.

**Rejected.** Sending the events before the completion: in a deployment of cells, an unreachable home or directory would then keep all recordings unavailable.

**Tests.** `ClusterRestoreTest.ReportsTheStopOfARecordingThatStartedAfterTheBackup`, `ReportsEachStopOnceIfAllNodesRestartAfterTheCompletion`.

A model tester suspected a second ID after an interrupted completion. The next attempt does report the backup's recordings again, but with the same ID: `ReportsEachStopWithOneIdIfTheCompletionIsInterrupted`.

The checker now requires that event. Of 138 simulated restores, three fail that check without the fix, and none with it.

**Cost.** One appended field in a stop request. A controller of 0.3.0 ignores it, and sends no event.
