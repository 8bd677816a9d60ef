# MEET-7: a stop answered `stopped` while a node still held unsaved speech

**Found by** a model tester, on real processes.

**Symptom.** After etcd had refused writes for 8 s, a stop answered `stopped` and `ok` without one speaker's track. The state then went back to `stopping`, and the track appeared.

**Cause.** The stop waited only for the ledgers that the record listed.

**Fix.** The stop commits the [list of edges](../../decisions/speech_coverage.md), and the recording is `stopping` until each has confirmed. An edge that has not even seen the start saves the speech that it holds.

**Test.** `SpeechCoverageTest.StopWaitsForAnEdgeWhoseLedgerIsUncommitted`.
