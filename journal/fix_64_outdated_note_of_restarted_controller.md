# FIX-64: a restarted controller's outdated note ended a continued meeting early

Found by a model tester. As in CORE-39, but the controller's node restarted as etcd returned, and the backend started the next recording. The meeting's last 16 to 18 s had neither a segment nor a gap.

**Cause.** The start executed the old pending stop. The restarted node's file had the note's first version, which moved `stop_time` just past the note's start. `ApplyUnsavedMeeting` moved only a stop before that start, so it ignored the other holders' newer version.

**Fix.** A note moves an automatic stop that precedes its own, unless a ledger was opened after the note's start. Pending stops had that rule already. No message or format changes.

**Test.** `ContinuedMeetingTest.GapOutlastsOutdatedNoteOfRestartedController` misses 18 s without the fix. On real nodes, all six recordings now have a `no_encoder` gap of 23 s.

**Open.** If all holders crash, only the first version remains. A fix, not tried, must rewrite the note's file. `ContinuedMeetingTest.GapOutlastsCrashOfAllHolders` is the expected failure.
