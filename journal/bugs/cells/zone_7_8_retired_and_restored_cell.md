# ZONE-7, ZONE-8: two waits after a retirement and a restore

Found by a model tester.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| ZONE-7 | After `ronde cell retire`, `ronde up` never became ready again. | It waited for every node, and those of a retired cell get no lease. | It stops those nodes once one reports its cell as retired. | `LocalClusterTest.StartsWithoutTheNodesOfARetiredCell` |
| ZONE-8 | After a restore, remote participants of a call that the backup lacked stayed `interrupted` for 60 s. | The directory's claim named a cell without the head until the first sweep. | That sweep runs a second after the restore. A sweep is safe at any time. | `CellRestoreRequestTest.EndsARemoteSessionOfACallThatTheBackupLacks` |
