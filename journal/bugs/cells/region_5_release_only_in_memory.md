# REGION-5: a node that restarted in a released cell never got a lease

Found by a model tester, with the directory and the partner down. The calls that the node controlled stopped.

**Cause.** The cell's table still said `protected`, and only the running nodes remembered the release.

**Fix.** A node that learns of a release stores the term in its cell's etcd, and all nodes watch that key. A release is final, so any node's knowledge of it is as good as the partner's answer.
`models/takeover.pml` has one `released_term` for the cell, which is now true of the code too.

**Test.** `CellLinksTest.NodeThatRestartsInAReleasedCellGetsItsLease`.

**Cost.** One more watch per node, and a new record.
