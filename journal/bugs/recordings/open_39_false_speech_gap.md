# OPEN-39: a recording is `incomplete` although nothing is missing (not fixable)

**Found by** a model reading the code.

**Symptom.** An edge with only silent or muted microphones fails, or the controller of a lost meeting fails during an outage of etcd. The recording gets a gap, although nobody spoke.

**Why it stays.** Take two runs in which a muted participant's node is cut off and then crashes. In one the participant unmutes and speaks to a listener on that node ([READ-4](read_4_unreported_unmute.md)).
Every surviving node, disk and key is the same in both runs, so both get the same answer, and `ok` would be wrong for one. The same holds for a resume under a controller that can commit nothing.
The only way to tell them apart is to commit each unmute and resume before its speech flows, which ends both during an outage of etcd.

**What was tried.** A reason `unconfirmed` that leaves `health` at `ok` was designed and rejected: it reports the run with lost speech as complete.

**What limits it.** An edge without a permitted microphone, a drained edge, and an edge whose speakers have left get no gap (`SpeechCoverageTest.*LeavesNoGap`). The gap starts at the edge's last report.

**Expected failure.** `SpeechCoverageTest.KnownIssueACrashOfAnEdgeWithOnlyMutedMicrophonesLeavesNoGap`
