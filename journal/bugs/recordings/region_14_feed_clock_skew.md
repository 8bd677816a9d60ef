# REGION-14: an audio feed omitted a cell whose clock is behind

Found by a model tester. With 8 s of skew, the first 8 s were missing, without a gap.

**Cause.** The edge compared its own wall clock with the home's start time.

**Fix.** The edge buffers from the feed's notice on. The reader's node bounds the clock offset by each read, and the edge applies it to the start, the cursor and the gaps. See [discarded_speech.md](../../decisions/discarded_speech.md).

**Test.** `SkewedCellAudioFeedTest.StartsAtTheHomesTimeInCellsWithOtherClocks`

**Cost.** One repeated read per edge with skew. The feed can then start one transit time early. Both messages have one more field.
