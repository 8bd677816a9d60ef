# MEET-3: a delayed end stopped a later recording

Found by a model tester. The start had overtaken the end by 0.15 s.

**Cause.** Only a stop compared its request's time with the start's.

**Fix.** An end does too. A recording that it spares and that already has the ended meeting covers no later one.

**Cost.** None.

**Test.** `MeetingRulesTest.DelayedEndSparesALaterRecording`.
