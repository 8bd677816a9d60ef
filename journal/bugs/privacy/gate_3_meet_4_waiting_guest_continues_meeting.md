# GATE-3, MEET-4: a waiting guest carried a stream or a recording into the next meeting

Found by a model tester. A guest who was sent back kept a stream live. The admission of an early guest continued a lost recording.

**Cause.** Only a guest who had waited since its join was left out, and an admission was no entry.

**Fix.** A session is in the meeting exactly while it does not wait. See [the decision](../../decisions/meeting_rule.md).

**Cost.** An admission by name and sending somebody back also write the session. A session and an exclusion have one more field.

**Test.** `MeetingRulesTest.GuestWhoWasSentBackProlongsNothing`, `AdmissionTest.AfterALossDoesNotContinueTheMeeting`.
