# PROMISE-2: on slow disks, one node's failure stopped saving and repair

Found by a model tester. With syncs of 600 ms, five nodes kept up with a recording. After one replica was killed, it stayed `not_saving`, lost up to 206 s of 300 s, and stopped recordings answered 503.

| Cause | Fix |
|---|---|
| Each request made its own sync, on a thread that also served the reads of 1 in 32 files. A request that had timed out stayed queued, so retries kept the queues over every timeout. | `FileSyncer`: group commit per file, on separate threads. An unchanged file is not synced, so a check of a healthy recording costs no sync. |
| Copies by repair, recovery and the archive, listings, and record copies had 2 s. A first write takes four syncs. | They have 8 s. Recovery tries 2, 4 and 8 s, since a successor waits for it. |
| The timeout of an append did not rise when only the new replica missed it, so each spare was replaced by the next. | `AppendTimeout` doubles it after any timeout. |
| That timeout followed a replica that slowed down gradually, past the point where it can keep up. | Five slow appends in a row replace it, if another replica is three times faster. |
| Repair and the writer sync the same files, so each sync of the writer waits for one of the repair's. | After a slow copy, repair pauses while the writer is behind. |

The last cause showed only after the other fixes: at 900 ms, with 120 s of history to copy, the recording was `not_saving` for all 128 s, though it lost nothing.
More concurrent copies would shorten that on a disk with a high latency, and starve the appends on one with a low bandwidth, so that was not built.

**Cost.** 32 more threads for each of a node's disks. Repair replaces a target that hangs after 8 s instead of 2 s. A second replica that hangs right after the first delays the writer by 4 s instead of 2 s.

**Tests.** `SlowDiskTest`, `DirectoryDiskTest.BlockedSyncDelaysNoReadAndOneSyncServesTheQueuedRequests` and `SyncsAFileAgainOnlyAfterAChange`.
