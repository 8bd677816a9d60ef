# Known issue TIME-12: slow resume at admission limit

**Open.** If a node fails while the cluster is at its admission limit, video can take up to 8 s to resume instead of 3 s.

The developers recorded it in [failover_time.md](failover_time.md). No fix was attempted when this test was added.

**Cause.** On slow cores the survivors have no reserve, so they refuse resumes and shed video.

**Expected failure.** `VideoResumesWithin3SecondsAtTheAdmissionLimit` in `tests/integration/known_issue_figures_test.cc`. Five of six seeds
took 3.6 to 4.6 s. The test reads `resume_ms`, because the `resume` check excuses slowed nodes. This is also known bug 5.2; a model tester
measured 5.1 and 8.0 s on real processes.
