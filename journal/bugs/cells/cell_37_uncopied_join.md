# CELL-37: a takeover undid a confirmed join or leave

Found in simulation. A join was confirmed after 100 ms without its copy, and could not resume in the partner. An edge of another cell forgot a leave after the same 100 ms, so it became a `timeout`.

**Fix.** Every answer waits for the copy or the end of the term. [one rule for copies](../../decisions/one_rule_for_copies.md) has the costs. A leave whose edge is lost with the cell is still a `timeout`, as after the crash of any edge: no client gets an answer to a leave.

**Tests.** `CellCopyTest.ConfirmsNoJoinThatATakeoverUndoes`, `.EdgeRepeatsALeaveThatATakeoverUndoes`.
