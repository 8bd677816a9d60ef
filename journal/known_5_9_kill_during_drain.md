# Known issue 5.9: kill during drain

**Open.** If a node crashes during a drain, a phone's video can resume slightly later than 3 s.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** Unconfirmed: two streams lower the phone's bandwidth estimate.

**Expected failure.** `tests/faults/known_issues/kill_during_drain.toml`, the workload of random seed 531017086, violates `resume`: a phone
resumes after 3,110 ms. It depends on one simulated history, so a pass after an unrelated change shows no fix.
