# OPEN-23: a deleted recording is listed after a restore without its disks (no fix is possible)

Found by a model tester who read the manual. `AccessKnownIssueTest.DeletedRecordingStaysDeletedAfterARestoreWithoutItsDisks` is the expected failure.

Take two histories that share a backup of etcd. In one the recording is then deleted, and in the other it is not. In both, etcd and all disks are then lost.
The restored cluster has the same bytes in both: the backup, and empty disks. So it must answer alike. To hide the recording would conceal a lost recording in the second history, where it must be reported as damaged.
The listing exposes only what the backup has, since the segments are gone.

If only the recording's three disks are lost, a tombstone on every node would decide it. That was not built: with retention, each recording is deleted, so every node would sync and keep a file for 30 days for each recording of the cluster.
It would also only move the limit, which is two lost nodes for all other data.
