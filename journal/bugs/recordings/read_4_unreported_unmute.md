# READ-4: speech after an unreported unmute was lost without a marker

**Found by** a model reading the code, and reproduced by a model tester.

**Symptom.** A muted participant unmuted while the node was cut off, or while etcd was down and all nodes of the call then failed. Up to 8 s of heard speech had no marker.

**Cause.** A marker needed a report of an enabled microphone. An unknown edge got none if any other edge had a failed ledger.

**Fix.** An edge with a muted microphone is [listed](../../decisions/speech_coverage.md) too, and each edge has its own marker.

**Cost.** The crash of a node whose participants were all muted now leaves a speech gap: see [OPEN-39](open_39_false_speech_gap.md).

**Tests.** `SpeechCoverageTest.MarksAnUnmuteInAnOutageAfterTheLossOfAllEdges` and `MarksAnUnmuteThatNoReportHasAnnounced`.
