# Known issue 1.2: a gap stays `recovering`

Known from the project's journal. After a power loss of all replicas, the ledger stays provisional while one of them is absent.

**Cause.** A restarted store cannot tell whether its disk is old, so the absent one may have further segments.

**Fix.** None was tried; it is open. The segments on the two returned disks are listed. A final close would hide saved segments if both
disks are old.

**Tests.** `RecordingHealthTest.ListsSavedSegmentsAfterPowerLossWhileOneReplicaStaysAway`.

**Cost and limits.** `verify` and `export` exit with 1 until the node returns.
