# Known issue 5.13: slow composite in control outages

**Open.** During overlapping outages of control hosts, a composite can fall to 14 frames/s for 6 s.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** Not traced.

**Expected failure.** `tests/faults/known_issues/slow_composite_in_control_outages.toml`, the workload of random seed 516005871, violates
`budget`: a composite runs at 14.3 frames/s for 6.5 s. It depends on one simulated history, so a pass after an unrelated change shows no
fix.
