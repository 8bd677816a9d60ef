# CONN-1, OPS-4: after an outage, a timeout got the time of somebody's later leave

Found by a model tester. The difference was billed.

**Cause.** An event cannot precede the previous one, and all leaves were committed before any timeout.

**Fix.** Both are committed in the order of their times. A controller that starts during the outage still gets the leaves of different edges in any order: see [OPS-4](ops_4_late_departures.md).

**Cost.** None.

**Test.** `MeetingRulesTest.TimeoutDuringAnOutageKeepsItsTime`.
