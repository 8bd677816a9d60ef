# Known issue 5.15: late phone tile

**Open.** A phone's tile can stay frozen for about 1 s after all faults have ended.

The developers recorded it in [second_freezes.md](second_freezes.md). No fix was attempted when this test was added.

**Cause.** The phone sends two keyframes in a row.

**Expected failure.** `tests/faults/known_issues/late_phone_tile.toml`, the workload of random seed 530004512, violates `liveness`: a
phone's tile stays late. It depends on one simulated history, so a pass after an unrelated change shows no fix.
