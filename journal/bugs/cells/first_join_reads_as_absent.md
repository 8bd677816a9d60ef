# A call answered 404 just after its first join in another region

Found when a test's timing changed. No fault is involved, and a receiver of `participant.joined` could meet it.

**Cause.** The API took a controller without participants for an empty call. The controller lists a participant only after its edge's report, which follows the join's commit by a round trip.

**Fix.** If the call's head shows a join of the last 800 ms and no later leave, the read waits for that report.

**Test.** `CellLinksTest.ReadsACallRightAfterItsFirstJoinInAnotherRegion`.

**Cost.** Such a read takes up to 800 ms if that participant's connection fails at once. A call that has other participants still lists a new one a round trip late.
