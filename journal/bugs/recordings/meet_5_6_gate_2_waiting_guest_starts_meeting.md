# MEET-5, GATE-2, MEET-6: a waiting guest used up a recording and a stream, or caused `not_saving`

Found by a model tester. The host then met unrecorded, or the recording reported a fault before its meeting.

**Cause.** An override `is_waiting: true` counted as an earlier admission. The monitor counted every connection.

**Fix.** Both count only those who do not wait. See [the decision](../../decisions/meeting_rule.md).

**Cost.** None.

**Test.** `MeetingRulesTest.GuestWhoWaitsByAnOverrideStartsNothingAndCausesNoFault`.
