# MEET-1: an edge discarded speech until it heard of the start

Found by a model tester. A partition of 6 s at the start left no speech and no marker.

**Cause.** The edge kept 2 s of packets, used them only for a recording of at most that age, and remembered nothing else.

**Fix.** `HeldSpeech` keeps the interval of all discarded speech, and the part after the start becomes a `not_saved` gap. See [discarded_speech.md](../../decisions/discarded_speech.md).

**Test.** `TrackLedgerTest.MarksOnlyTheSpeechBetweenTheStartAndALateNoticeOfIt`, `MarksPacketsThatAreDroppedBeforeTheRecordingIsKnown`

**Cost.** A recording that continues after another meeting's unrecorded speech on the same edge gets a gap for it.
