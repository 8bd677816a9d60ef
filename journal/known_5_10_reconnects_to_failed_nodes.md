# Known issue 5.10: reconnects to failed nodes

**Open.** A phone whose reconnects meet paused or cut-off nodes resumes later than 3 s.

The developers recorded it in [second_freezes.md](second_freezes.md). No fix was attempted when this test was added.

**Cause.** Each attempt at such a node waits for its timeout.

**Expected failure.** `tests/faults/known_issues/reconnects_to_failed_nodes.toml`, the workload of random seed 530017647, violates `resume`:
a phone's camera resumes 4,164 ms after the fault. It depends on one simulated history, so a pass after an unrelated change shows no fix.
