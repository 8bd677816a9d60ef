# Known issue 1.4: the only copy can be unsynced

Known from the project's journal. With `object_storage_drop_replicas`, a store that crashes and loses acknowledged objects loses the
recording.

**Cause.** A read proves no durability, and S3 has no request that syncs an object.

**Fix.** It is open. The read before the drop (LOSS-4) finds only earlier losses. A delay before the drop was not tried.

**Tests.** `UploadTest.StoreThatLosesUnsyncedObjectsLosesRecording`.

**Cost and limits.** The test is an expected failure.
