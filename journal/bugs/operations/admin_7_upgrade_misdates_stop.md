# ADMIN-7: the upgrade from 0.2.1 dated a running recording's stop at its start

Found by a model tester who started one node long before the recording's replicas.

**Cause.** After 5 s, the migration took a lower bound of the last activity as the stop time, for good.

**Fix.** The transaction that stores such a stop also writes `/ronde/upgrade/stops/ID`. Each replica node raises the stop time after its start, and deletes the key once the time is exact.

**Rejected.** Waiting for the replicas: three absent nodes would block the whole upgrade. A flag in the record: every later release would have to read it.

**Test.** `UpgradeTest.LateReplicasMoveTheStopToTheLastSavedActivity`.

**Cost.** One read at a node's start, in a cluster that was upgraded from 0.2.
