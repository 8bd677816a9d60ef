# RELOC-3: a relocated room's previous node answered 481

Found by a model tester. A retransmitted INFO reached the previous node after the relocation, and its 481 tells a room to end the call.

**Cause.** A node answered 500 for an unknown dialog only while it drained, or if the Request-URI named an earlier incarnation. After a relocation neither holds.

**Fix.** `RoomService` remembers the tags of the last 10,000 dialogs that it has handed over, and answers 500 for them. It forgets a dialog that returns.
An expiry after 64 * T1 would fail rooms that ignore the new `Contact`.

**Test.** `RoomRelocationTest.PreviousNodeDoesNotEndTheDialogOfARelocatedRoom`.

**Cost.** At most 80 kB per node.
