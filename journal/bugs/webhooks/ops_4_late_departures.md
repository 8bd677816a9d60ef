# OPS-4: a new controller reported and billed departures late

Found by a model tester who restarted a controller during an outage of etcd.

**Cause.** A departure got at least the time of the call's previous join or departure, because the meter's gauge could not go back. A new controller learns of the departures in any order.

**Fix.** A departure keeps its own time, bounded only by its session's `joined`. The meter takes back what it has counted for that participant since then.

**Rejected.** Holding a new controller's leaves until every edge has reported: a join in that time would have the same effect, and joins must not wait.

**Tests.** `UsageTest.ControllerThatStartsDuringAnOutageCountsEachLeaveWithItsOwnTime`, `UsageMeterTest`.

**Cost.** One appended time in each session and each meter. The `time_us` of a call's events no longer always rises.

**Limit.** The meter takes nothing back from a day that it has already closed, or from before a takeover by another cell. A session that 0.3.0 opened follows the old rule.
