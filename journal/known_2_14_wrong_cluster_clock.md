# Known issue 2.14: wrong cluster clock

**Open.** If three control hosts have wrong clocks, gap lengths and token expiry are wrong.

The developers recorded it in [cluster_clock.md](cluster_clock.md).

**Cause.** The cluster clock is the median of the control hosts' clocks.

**Expected failure.** `IgnoresAStepOfThreeMonitors` in `src/cluster/membership/cluster_clock_test.cc`. It shows the wrong cluster clock, not
its effect on gaps and tokens.

**Why it is not fixed.** Three clocks that step to a wrong time and three that step to the right one send the same replies. `FollowsMajorityOfMonitors` requires
following the second, and the expected failure requires ignoring the first, so no rule passes both. Tokens expire by the issuer's wall time, which a node cannot know
otherwise.

**Failed attempt.** Monitors that slew every step, in both directions, made the expected failure pass and `FollowsMajorityOfMonitors` fail. At 0.5%, a cluster that
starts an hour behind would accept expired tokens for eight days after its clocks are corrected. Only [small backward steps](known_2_13_cluster_clock_steps_back.md) are slewed.

A second, monotonic time for gaps alone was not built. It would not survive a restart of all control hosts, after which a long outage and wrong clocks look the same.
