# REGION-10, OPEN-5: only the first 3 s of a cut between cells were marked

Found by a model tester. Of a cut of 15 s, 11.6 s looked like silence.

**Cause.** The edge reported a discarded queue entry only if it was selected, which the entries of dropped packets never are.

**Fix.** Dropped packets and unselected speech count too. The receiver marks a dropped packet at its own time. The test also covers the edge's part of [OPEN-5](speech_dropped_while_interrupted.md).

**Test.** `RemoteSpeechTest.IsMarkedThroughoutALongCut`

**Cost.** None.
