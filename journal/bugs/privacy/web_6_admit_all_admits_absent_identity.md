# WEB-6: "admit all" admitted an absent identity

Found by a model tester. A guest who had been sent back and had left then passed the waiting room.

**Cause.** It cleared every `is_waiting: true`.

**Fix.** It clears only those of open sessions.

**Cost.** None.

**Test.** `MeetingRulesTest.AdmitAllPassesOverAnAbsentIdentity`.
