# Known issue 5.22: keyframe requests after move

**Open.** A sender that moves to another node can get up to four keyframe requests in a second, instead of two.

The developers recorded it in [independent_check.md](independent_check.md). No fix was attempted when this test was added.

**Cause.** `KeyframeRequestLimiter` starts again on each node.

**Expected failure.** `SenderThatMovesGetsAtMostTwoKeyframeRequestsPerSecond` in `tests/integration/known_issue_figures_test.cc`. Four seeds
each gave three requests, and two without the drain.

**Considered.** The new node could assume that the old one has just sent two requests, but that delays each first keyframe by 1.25 s, also after a crash, within the 3 s.
Passing the limiter's state in a handover would fix drains only, and changes the protocol; not tried.
