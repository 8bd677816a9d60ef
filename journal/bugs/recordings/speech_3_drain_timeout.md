# SPEECH-3: a drain that reaches its timeout makes a complete recording `incomplete` (open)

Found by a model tester who tried to break the [list of speech edges](../../decisions/speech_coverage.md). Release 0.3.0 does not have it.

**Cause.** A node that exits after 20 s with a client still on it is listed, so its end counts as a failure, although that client was muted throughout.

**No fix was built.** The node must disconnect its remaining clients first, and then wait until its last report is committed. The list stays, because without it the loss of real speech is unmarked.

**Test.** The expected failure `SpeechCoverageTest.KnownIssueADrainThatAMutedClientOutlastsLeavesNoGap`.
