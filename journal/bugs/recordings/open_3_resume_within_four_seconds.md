# OPEN-3: a resume that no node could commit or hand over

**Found by** a model reading the code.

**Symptom.** All of a recorded meeting's connections are lost. One resumes during an outage of etcd, and its edge and the controller then fail.

**Fixed.** If the successor takes over more than 4 s after the last confirmation of the absence, it now marks a speech gap too, and not only the video. In the 5 s before the absence is committed, the last edges
[stay listed](../../decisions/speech_coverage.md).

**The short case.** If the outage, the resume, the crash and the takeover all fit into 4 s, nothing was marked. The successor saw the same state as after a plain crash. Two fixes were designed, and each breaks another promise:

| Fix | Consequence |
|---|---|
| Hold a resume until it is committed, or until 4 s have passed since the last confirmation | A resume at the start of an outage takes up to 4 s, against the promised 3 s without etcd. |
| Mark every takeover of a lost meeting | A closed laptop and one crash make a complete recording `incomplete`. |

Both assumed that only etcd can tell the successor. The controller now sends the time of an uncommitted resume to the next two nodes in the call's hash order, which keep it for 10 s. A successor that has it marks the gap.

**Cost.** Two messages per resume of a lost meeting, and no write. Nothing is marked if those two nodes fail or are cut off in the same 4 s.

**Tests.** `UnconfirmedResumeTest.MarksTheSpeechOfAResumeInALongOutage`, `MarksTheSpeechOfAResumeInAShortOutage`, and `CrashAfterACommittedResumeAndAnotherLossLeavesNoGap`.
