# RELOC-5: relocated clients returned to the node that had been slow

Found by a model tester. 10 to 25 s after a relocation that had split their calls, up to five browsers were handed back, although the manual says that no call returns.

**Cause.** `CallMigrator` consolidates a split call on the node with most of its members, and ignored `relocation_time`.

**Fix.** An edge does not consolidate its part of a call while that has a relocated client.

**Test.** `RelocationTest.NoBrowserReturnsToTheRestOfItsCall`.

**Cost.** Such a call stays split, and uses the backbone, until those clients leave. The resume token does not name the previous node, so that also holds for a split by a later failover.
