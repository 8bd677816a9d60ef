# ADMIN-9: `retire-lost` lost usage that had long been final

Found by a model tester. After a conversion to cells, a rebuild of the directory, or a restart just after a meeting, a lost cell's minutes fell to 0.

**Cause.** The directory got only the blocks that a node had just rewritten, and only that node's memory knew which meters and blocks were still to do.

**Fix.** One node of the cell audits it 10 s after each change of the membership and each rebuild: it adds all closed meters to the totals, and copies each block that differs.

**Rejected.** A periodic audit reads every active call's meter in steady state. A marker of uncopied blocks in etcd adds writes, and misses the rebuild.

**Tests.** `LostCellUsageTest`

**Cost.** One read of the cell's meters and totals per audit. Nothing in steady state.
