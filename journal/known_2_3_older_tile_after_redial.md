# Known issue 2.3: older tile after redial

**Open.** After a room hangs up and dials again, a frozen tile can be slightly older than in its previous call.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** A new dialog has no positions.

**Considered, not built.** Treating each new dialog as a resume from an unknown rung would hide a static screen share for all viewers at every dial. An exact fix needs the previous dialog's rung,
by identity, in state that outlives all nodes; the room's record is deleted with its BYE, and a PIN has no identity.

**Expected failure.** `tests/faults/known_issues/older_tile_after_redial.toml`, the workload of random seed 540014141, violates `order`: a
tile steps back by 67 ms. It depends on one simulated history, so a pass after an unrelated change shows no fix.
