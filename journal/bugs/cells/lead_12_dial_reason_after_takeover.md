# LEAD-12: after a takeover, a pending dial ended with "etcd was restored from a backup"

Predicted by a model's review, and reproduced in simulation with a home that had been restored earlier.

**Cause.** The dial's cluster generation, a number of the lost cell, was compared with the partner's.

**Fix.** `InheritCall` translates it. That writes up to 50 more keys, only if the generations differ.

**Test.** `CellCopyTest.PendingDialOfARestoredCellEndsWithItsTrueReason`.
