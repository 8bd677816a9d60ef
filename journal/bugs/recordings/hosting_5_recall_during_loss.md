# HOSTING-5: a recall during a lost connection ended the recording and the stream

Found by a model tester, and by the simulator. The only participant was recalled 1 s after it had lost its connection in a breakout, and resumed 12 s later.

**Cause.** The recall marked the move as returned before the arrival, so the meeting no longer waited for its breakouts.

**Fix.** `MeetingPresence::AwaitsBreakouts` waits for a recalled session as for a resume. See [the decision](../../decisions/meeting_rule.md).

**Cost.** A recording whose recalled participants never return stops up to 125 s after the recall.

**Test.** `BreakoutMeetingTest.WaitsForALostParticipantWhoWasRecalled`.
