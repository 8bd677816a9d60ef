# ADMIN-12 and OPS-7: `restore_times_us` omitted restores

Found by model testers. After a second restore, or after the retirement of the cell, a usage report no longer named a restore that had lost minutes.

**Cause.** The route reported only the running node's own generation.

**Fix.** It reads the markers of all generations, which etcd keeps anyway. `retire` stores their times in the key that completes the cell's copy in the directory.

**Tests.** `UsageTest.NamesEachRestore`, `CellUsageTest.NamesTheRestoreOfARetiredCell`.

**Cost.** One more read per query. The completion key has a value, which 0.3.0 ignores.

**Limit.** A restore that followed the backup of a later restore is not named, but the later one covers its loss. A cell that 0.3.0 has retired names none.
