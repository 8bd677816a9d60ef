# Known issue 5.11: resume after cluster failure

**Open.** After all control hosts and nearly all nodes have failed, video can resume slightly later than 3 s after their return.

The developers recorded it in [second_freezes.md](second_freezes.md). No fix was attempted when this test was added.

**Cause.** Election, registration, grace period, revocation, settings and ownership run in sequence.

**Expected failure.** `tests/faults/known_issues/resume_after_cluster_failure.toml`, the workload of random seed 524005154, violates
`resume`: a phone resumes 5,305 ms after the fault began. It depends on one simulated history, so a pass after an unrelated change shows no
fix.
