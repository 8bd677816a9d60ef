# FINAL-3: a long pause of a speaker's cell leaves no gap in the audio feed (open)

Found by a model tester, on real processes: 2 of 4 runs.

**How it showed.** After a pause of 15 to 18 s, the feed lacked about 14 s of speech without a gap.

**Cause, from reading.** `SpeechBuffers::AddGap` widens a gap to the buffer's last entry, and after such a pause all entries can have expired.

**No fix was tried, and it has no test.** The tester suggests this: keep the last entry's time after it is discarded.
