# OPS-6: one full disk kept another node's decommission from ending

Found by a model tester, with passes of over 30 s.

**Cause.** Each pass first selected the full node for a record's copy, because the selector forgets a failure after 30 s. That failure marked the pass as unclean.

**Fix.** The record is replicated again within the same attempt, without the node that has just failed.

**Test.** `FullDiskDecommissionTest`.

**Cost.** None.
