# Known issue 2.9: lost speaker order

**Open.** After all of a call's nodes fail, the main view can show the wrong camera until someone speaks.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** The speaker order is only in memory.

**Expected failure.** `SpeakerOrderSurvivesACrashOfAllNodes` in `tests/integration/known_issues_test.cc`.
