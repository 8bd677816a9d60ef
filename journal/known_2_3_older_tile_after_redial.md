# Known issue 2.3: older tile after redial

**Open.** After a room hangs up and dials again, a frozen tile can be slightly older than in its previous call.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** A new dialog has no positions.

**Expected failure.** `tests/faults/known_issues/older_tile_after_redial.toml`, the workload of random seed 540014141, violates `order`: a
tile steps back by 67 ms. It depends on one simulated history, so a pass after an unrelated change shows no fix.
