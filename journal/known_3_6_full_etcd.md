# 3.6: a node cannot register while etcd is full

Known from the list of limits. **It is open, and no fix was tried.** A node's incarnation is the revision of its registration, and etcd at its quota refuses that write. `FullMetadataStoreTest` shows it as an expected failure.

The list also said that a node that never returns keeps its tombstones in etcd. They move to the archive like other records, as `RecordingSweeperTest.TombstonesOfNodeThatNeverReturnsLeaveTheMetadataStore` shows.

At its quota etcd accepts only reads and deletions, and the other nodes learn of a node only from its record. Reusing the old record would give two processes one
incarnation, which fences and epochs rely on being unique. A fix must keep etcd below its quota, by refusing other writes earlier; not tried.
