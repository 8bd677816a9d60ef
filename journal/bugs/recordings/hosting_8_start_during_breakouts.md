# HOSTING-8: while everybody was in breakouts, a start replaced the recording, and the call showed none

Found by a model tester. A repeated `POST /v1/recordings` split the meeting into two recordings, and `GET /v1/calls/ID` had `recording_id: null`.

**Cause.** A start replaced the recording of any empty call. The description of a call without participants omitted its recording.

**Fix.** A start keeps the recording while a participant is connected to a breakout, or within 5 s of a move or a loss. It waits for a poll that began after its arrival:
with an older one, a start just after the last leave would return a recording that ends before the next meeting. The description takes the ID from the stored call.

**Cost.** A start for an empty, recorded call with moves to breakouts takes up to 1 s longer, or 5 s if a breakout does not answer.

**Test.** `BreakoutMeetingTest.RepeatedStartReturnsItsRecording`, `RepeatedStartAfterAFailoverReturnsItsRecording` and `StartAfterTheLastLeaveRecordsTheNextMeeting`.
