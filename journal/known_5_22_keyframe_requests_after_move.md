# Known issue 5.22: keyframe requests after move

**Open.** A sender that moves to another node can get up to four keyframe requests in a second, instead of two.

The developers recorded it in [independent_check.md](independent_check.md). No fix was attempted when this test was added.

**Cause.** `KeyframeRequestLimiter` starts again on each node.

**Expected failure.** `SenderThatMovesGetsAtMostTwoKeyframeRequestsPerSecond` in `tests/integration/known_issue_figures_test.cc`. Four seeds
each gave three requests, and two without the drain.
