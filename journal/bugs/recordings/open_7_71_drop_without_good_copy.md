# OPEN-7, OPEN-71: replicas were dropped although the bucket lacked a good copy

A model found both by reading the code and the manual.

| ID | Cause | Fix | Test |
|---|---|---|---|
| OPEN-7 | During a change of the bucket, a node with the previous one verified its copy there, and dropped the replicas. | A node drops replicas, or relocates a copy, only if every live node names its bucket. | `BucketChangeTest.KeepsReplicasUntilAllNodesHaveTheNewBucket` |
| OPEN-71 | The record had no hash of the manifest, so only some damage showed. | The record has that hash. | `DelayedDropTest.RepeatsUploadWhenStoreChangesOneByteOfManifest` |

**Rejected.** Asking only the recording's three nodes misses most of a rolling change. The bucket's URL in each node record would enlarge every membership view.

**Cost.** One request to each live node, per dropping node and change of the membership. Nodes of 0.3.0 do not answer it, so drops wait for the end of the upgrade. A copy that 0.3.0 uploaded keeps the weaker check.
