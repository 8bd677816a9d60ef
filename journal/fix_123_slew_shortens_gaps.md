# FIX-123: while the cluster clock slews, a failover's gap is too short (open)

Found by a model tester, who set all control hosts back by 60 s, started a recording, and killed its writer after 270 s. The gap was 1 ms instead
of 1 s, and the last segment ended after `stopped_at_us`. A regression of [2.13](known_2_13_cluster_clock_steps_back.md) and
[CORE-71](core_71_clock_step_records_next_meeting.md).

**Cause.** A composite's timeline has the rate of the monotonic clock, so it gains 5 ms per second on a slewing cluster clock. A successor starts
from the cluster clock, so the predecessor's lead is deducted from the gap.

**Failed attempt.** The compositor lowered its offset toward the cluster clock by up to 0.5%. The gap was then long enough, but the timeline had
more frames than playback has ticks. On real processes, a segment that started at 37.82 s had its first frame at 38.00 s. Audio is positioned by
its capture time, so video would fall behind by 18 s per hour, and one audio packet in 200 would overwrite another. That is worse than the bug.

**Not tried.** Storing the writer's lead for its successor, which changes a format.

**Test.** `ClockStepTest.KnownIssueFailoverGapHasItsLengthDuringASlew` is the expected failure, and `FailoverGapHasItsLength` its control.
