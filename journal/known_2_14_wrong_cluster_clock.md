# Known issue 2.14: wrong cluster clock

**Open.** If three control hosts have wrong clocks, gap lengths and token expiry are wrong.

The developers recorded it in [cluster_clock.md](cluster_clock.md). No fix was attempted when this test was added.

**Cause.** The cluster clock is the median of the control hosts' clocks.

**Expected failure.** `IgnoresAStepOfThreeMonitors` in `src/cluster/membership/cluster_clock_test.cc`. It shows the wrong cluster clock, not
its effect on gaps and tokens.

**Why it is not fixed.** Three clocks that step to a wrong time and three that step to the right one send the same replies. `FollowsMajorityOfMonitors` requires
following the second, and the expected failure requires ignoring the first, so no rule passes both. Tokens expire by the issuer's wall time, which a node cannot know
otherwise. Gap lengths could use a monotonic cluster time, but it would have to survive restarts of all control hosts; not tried.
