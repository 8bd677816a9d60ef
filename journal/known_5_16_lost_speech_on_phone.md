# Known issue 5.16: lost speech on phone

**Open.** A phone can lose speech or video packets during a burst of keyframes or a handover.

The developers recorded it in [second_freezes.md](second_freezes.md). No fix was attempted when this test was added.

**Cause.** Several keyframes in a row overflow the phone's link.

**Expected failure.** `tests/faults/known_issues/lost_speech_on_phone.toml`, the workload of random seed 518004940, violates `liveness`: a
phone misses a speech packet. It depends on one simulated history, so a pass after an unrelated change shows no fix.
