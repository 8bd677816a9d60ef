# ZONE-1: in a drained region, a move to a new call answered 200, and left the participant in no call

Found by a model tester, without any fault.

**Cause.** The move only looked the destination up, and "no home yet" passed. The edge then repeated a join that no cell would take.

**Fix.** Such a move gets 503 `no_cell_available`, and has no effect. Creating the home first was rejected: a breakout would then follow the node of the request instead of its participants.
A drain between a move's answer and its join still has the effect of [HOST-3](open_outages.md).

**Test.** `DrainedRegionTest.RefusesAMoveToACallThatCannotGetAHome`.

**Cost.** A call with a regional ID opens no new breakout while all cells of its region are drained.
