# ADMIN-1: one full disk made the cluster fill the others

Found by a model tester. With a webhook backlog, each second left a page on two healthy disks for 30 days, until a recording's start got 429.

**Cause.** Each attempt to store an archive page selected the full node again, and left its other copies as those of a retired page.

**Fix.** A replica that fails is replaced within the attempt, and the node avoids it for 30 s. A page that was never put into use is deleted at once, by a
write that requires its record's revision, so an unknown outcome cannot delete a page in use. Without three usable nodes, nothing is written.

**Tests.** `ArchiveFullDiskTest` and `ArchiveWithoutSpareNodeTest`.

**Cost.** In a cluster without a spare node, pages wait for up to 30 s after a failed write. Each such attempt leaves a tombstone in etcd, as a deleted recording does.
