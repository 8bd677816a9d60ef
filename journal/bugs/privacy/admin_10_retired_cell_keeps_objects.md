# ADMIN-10: a cell was retired before it had deleted a recording's objects

Found by a model tester, with an unreachable object store.

**Cause.** The check used the listing, which omits tombstones.

**Fix.** It also refuses while any record has an upload.

**Test.** `CellCredentialsTest.RetiresNoCellThatHasObjectsToDelete`.
