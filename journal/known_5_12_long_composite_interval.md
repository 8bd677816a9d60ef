# Known issue 5.12: long composite interval

**Open.** A composite's frames can be over 200 ms apart after a short pause of all nodes, or when a lease lapses.

The developers recorded it in [second_freezes.md](second_freezes.md). No fix was attempted when this test was added.

**Cause.** Not traced for this workload.

**Expected failure.** `tests/faults/known_issues/long_composite_interval.toml`, the workload of random seed 531001895, violates
`composite_deadline`: two frames are 201 ms apart. It depends on one simulated history, so a pass after an unrelated change shows no fix.
