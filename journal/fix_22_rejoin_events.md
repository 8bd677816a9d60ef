# FIX-22: a quick rejoin gave events out of order, or a false reason

Found by a model tester. A stay that was shorter than one report gave `joined, joined, left`. A leave and a join on another node gave `replaced`.

**Cause.** Short stays were added after the report's participants. And a predecessor whose departure has not arrived counts as replaced.

**Fix, of the order.** A short stay is added before the next session of its identity, at no cost: `CallEventLogTest.ShortStayPrecedesTheNextSessionOfItsIdentity`.

**Open: the reason.** The `joined` would have to wait for the other edge's report; that was not built. `LeaveKeepsItsReasonIfAnotherEdgeReportsTheRejoinFirst` is expected to fail.
