# Known issue 5.8: late room resume

**Open.** After overlapping faults, a room's composite can resume slightly later than 3 s.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** Not traced.

**Expected failure.** `tests/faults/known_issues/late_room_resume.toml`, the workload of random seed 550007857, violates `resume`: a room
resumes after 3,040 ms. It depends on one simulated history, so a pass after an unrelated change shows no fix.
