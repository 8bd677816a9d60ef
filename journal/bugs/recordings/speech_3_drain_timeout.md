# SPEECH-3: a drain that reached its timeout made a complete recording `incomplete`

Found by a model tester who tried to break the [list of speech edges](../../decisions/speech_coverage.md). Release 0.3.0 does not have it.

**Cause.** A node that exits after 20 s with a client still on it was listed, so its end counted as a failure, although that client was muted.

**Fix.** For the last 2 s before the timeout, an edge counts only unmuted microphones. Without one, it closes its ledger and confirms its speech. An unmute lists it again.

**Rejected.** The first plan disconnected the remaining clients. It would have hidden the speech that an unmuted one loses until it resumes.

**Tests.** `SpeechCoverageTest.ADrainThatAMutedClientOutlastsLeavesNoGap`, and the two after it.

**Cost.** A decommission that ends after 20 s with clients left exits 2 s later. An unmute in the last milliseconds, or with a crash in those 2 s before its report, is not marked.
