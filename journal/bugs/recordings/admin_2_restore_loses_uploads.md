# ADMIN-2: a restore without a backup lost old uploaded recordings

Found by a model tester. After a restore with an empty etcd, a recording whose replicas were dropped over 30 days ago answered 404, and its objects stayed in the bucket. The command reported a complete catalog.

**Cause.** Nodes removed each record copy without segment files after 30 days, and stopped repairing it, because every supported backup would have the record. A restore without a backup has only these copies. Empty recordings had the same fault.

**Fix.** A copy lives as long as its recording. An old copy is removed only if it is a tombstone, or if the catalog proves the deletion; a failed read proves nothing.
`AuditRecordCopies` restores from the catalog the copies that are gone everywhere, which includes those that 0.3.0 has removed.

**Tests.** `UploadedRecordTest`.

**Cost.** Three small files, and an entry in memory on three nodes, for each such recording. A node's start verifies its copies, at 1,000 a second in the cluster. Each old copy costs a read of the catalog a day, and the audit a read of the file. No format changes.

**Limit.** After an upgrade from 0.3.0, the old recordings are safe only once the audit has run. A restore that declares all three nodes of a record lost still loses it.
