# OPEN-18: after a restore, a removal was confirmed while cut-off nodes served the participant

Found by a model tester who read the manual. A node that cannot reach the control hosts keeps its lease, and the restored cluster does not list it, so no confirmation was awaited.

**Fix.** Nothing can reach that node, so the 200 was the fault. A restriction now answers 503, and names the nodes of the backup that have not registered again. An earlier design was rejected because destroyed nodes never return.
But the operator already declares those in `ronde cluster restore --lost`, which ends the check.

**Cost.** Two reads per restriction until the restore is complete, and 503 while a node is missing. The change is stored, and holds on the other nodes.

**Not covered.** A node that was added after the backup, and a second process with the same `node_id`.

**Test.** `RestoredRemovalTest.IsUnconfirmedWhileANodeOfTheEarlierGenerationMayRun`.
