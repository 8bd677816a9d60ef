# HOSTING-2: a late join that was forwarded to a breakout made the old recording record the next meeting

Found by a model tester. The last participant lost its connection in a breakout, and joined again with a token 28 s later. A newcomer in the main call was then recorded.

**Cause.** A breakout reported any session of a moved identity, however late it had joined. This was a regression of the breakout polls.

**Fix.** A poll carries the latest join time that continues the meeting, which is 10 s after its last sign of life. The breakout compares the join time that the edges report, so the rule needs no stored field, and holds after a takeover.
A session that has followed a move has a new join time even after a resume. It therefore counts at any time, unless the recording already excludes a newcomer.

**Cost.** Two fields in the poll. In doubt the meeting ends: if its only participants reload more than 10 s into an interval in which the breakout cannot be polled, or are rooms that redial a breakout after 10 s.
What remains: a late join that a host moves on continues a recording that still waits for another lost participant, provided that no newcomer has entered.

**Test.** `BreakoutMeetingTest.IsNotContinuedByALateJoinThatIsForwarded`, `DoesNotCoverANewcomerWhoFollowsALateJoin` and `IsContinuedByAReloadAndByItsResume`.

## HOSTING-2b and 2c: the origin of a session

Both remainders were reproduced, and had one cause: the join time says nothing about a session that has followed a move or has replaced another. A late join that was moved on or recalled continued the meeting, and a room's redial did not.

**Fix.** A session has an origin, the time of its join with a token. A follower carries it, and a reload within 10 s or a redial after a node's failure inherits it. The poll and the return to the main call both compare the origin. The exception for late followers is gone.

**Cost.** One appended field in a moved participant and in its session.

A room with a PIN redials into the main call under a new identity. The poll therefore reports the rooms that a node's failure has disconnected, and such a caller continues the meeting, unless a newcomer has entered the main call first.

**Tests.** `BreakoutMeetingTest.IsNotContinuedByALateJoinThatIsMovedOn` and `...ThatIsRecalled`, `BreakoutRedialTest`. The reload during a partition has only a unit test: the nodes of one cell route around a broken link, so my first test passed without the fix.

**A newcomer before the redial.** The controller's verdict recognised the room, but the command also required a predecessor in the main call. For a room, the verdict now suffices. `BreakoutRedialTest.RoomWithAPinContinuesTheMeetingAfterANewcomer` failed without that.
