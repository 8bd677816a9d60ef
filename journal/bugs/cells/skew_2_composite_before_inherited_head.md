# SKEW-2: after a takeover, a composite could start with a lower epoch

Found by the random simulation, in 1 of 700 seeds with different etcd revisions in the cells.

**How it showed.** The continuing recording's segments had a lower epoch than those of the lost cell, and rooms on other cells' nodes dropped the composite as stale.

**Cause.** The partner's controller accepted reports before it had created the head, and placed the composite with an offset of zero. With equal revisions in both cells, the partner's epoch was usually higher by chance.

**Fix.** In a deployment, a controller starts renditions only once it has the head, or a state of an earlier controller of its own cell.

**Test.** `composite_before_inherited_head.toml` fails without it. It depends on a race of 85 ms; a simpler workload with a distant directory did not show the bug.

**Cost.** After a takeover, renditions start after the inheritance's commit.
