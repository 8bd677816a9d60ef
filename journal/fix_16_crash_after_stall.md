# FIX-16: a crash after an audio stall loses more speech than its gap

Found by a model tester. After an uplink stall of 4 s and a crash of the writer, 4.6 s of speech were missing, with a gap of 0.6 s.

**Cause.** The backlog is only in the recording's jitter buffer, and the tail that a replica holds has only mixed packets.

**Open; no fix was tried.** FIX-1, CORE-12, CORE-13, AUDIO-1, FIX-11 and FIX-17 have the same root: a stall becomes delay. Mixing late speech
ahead of its ticks, so that the tail has it, would need a second pass over packets that are already encoded.

**Test.** `RecordingAudioTest.WriterHasSpeechThatArrivedASecondAgo` is expected to fail.
