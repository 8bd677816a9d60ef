# PARTNER-5: a takeover by a partner with a slower clock shifts the recorded video (open)

Found by a model tester. It is the known issue SKEW-4, for any viewer of the composite. With 30 s of skew, the video began 30.6 s into a recording of 17.6 s.

**Cause.** `Compositor::AdvanceClock` steps past a viewer's position, which is on the lost cell's clock, and the recording uses these capture times.

**Expected failure.** `tests/faults/known_issues/composite_ahead_after_takeover.toml`
