# MEET-9: a stop after an outage of etcd discarded all buffered video

**Found by** a model tester, on real processes.

**Symptom.** etcd failed just after a start, and the stop committed first when it returned. None of 200 frames was saved, under a gap `no_video` and `health: ok`.

**Cause.** A stopped record refused the ledger of a composite, although its writer predated the stop.

**Fix.** Any writer that predates the stop may append its ledger. That alone would answer `stopped` too early, as in [MEET-7](meet_7_stop_precedes_track_ledger.md). So the stop also names the composite's node as
`pending_writer` if the record has no ledger of its epoch. If that node fails, an empty recovered ledger marks the video as `writer_failed`.

**Tests.** `UncommittedCompositeTest`.
