# OPS-3: after one start without their volumes, nodes deleted all three intact copies

Found by a model tester: all nodes lost power during a recording, and started before their data volumes were mounted.

**Cause.** Three answers from empty disks closed the open ledgers with no segments. When the volumes returned, their files were not merged, because a store was assumed to have lost nothing of a writer of its own generation. A final ledger without fragments is surplus as a whole, so each node deleted its copy as `three_other_copies`.

**Fix.** A node compares its files with each ledger that a recovery has closed, as it already did after a restore. Segments beyond the recorded end and its one unsaved tail return to the record. Refusing to close a ledger on three empty answers was rejected: after a true loss of three disks the recording could then never stop.

**Cost.** One look at the index's size per recovered ledger and check.

**Test.** `ReturningDiskTest`.
