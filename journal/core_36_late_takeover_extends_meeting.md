# CORE-36: a late takeover extends a lost meeting

**Open**, and no fix was built. Found by a model tester: after the node with the controller and all participants crashed, a newcomer who joined 12 to 20 s later was recorded.

**Cause.** `RecordingSupervisor::ReadLastActivityTime` dates the meeting's end by the last segment and by its own takeover. A composite on another node saves frozen tiles for 10 s, so a second or
late takeover moves that time forward by up to 10 s.

**Considered.** Always subtracting 10 s would suspend the recording of participants who reload after a crash of the writer. An exact time needs the composite's last input in the ledger.

**Expected failure.** `RecordedMeetingTest.SecondTakeoverDoesNotExtendALostMeeting`.
