# FINAL-1: a takeover by a partner with a slower clock silences an audio feed (open)

Found by a model tester, on real processes: with 30 s of skew.

**How it showed.** The readers of a feed that was 5 s old got no speech until 30 s after its start, and no gap.

**Cause, from reading.** `FeedPosition::start_time` stays on the lost home's clock, so each cursor and each gap is clamped to the future.

**No fix was tried, and it has no test.** The tester suggests this: lower the start by the step of the home's clock.
