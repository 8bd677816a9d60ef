# MEET-8: a track omitted overlapping speech

Found by a model tester. After a resume that followed a delayed uplink, 2 s of saved speech were missing from the track.

**Cause.** `OggOpusWriter` dropped what exceeded a queue of 1 s, and what was queued at the end. An overlap of over 5 s interleaved the two connections.

**Fix.** The queue drops only packets below the speech level, and is flushed at the end. A participant's earlier connection always plays first, within each read of 2 minutes.

**Test.** `OggOpusWriterTest.KeepsOverlappingSpeechAlsoAtTheEndOfTheFile`

**Cost.** A track can end later than the MP4 file.
