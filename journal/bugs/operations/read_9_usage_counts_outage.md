# READ-9: usage counted an outage of all nodes

Found by a model tester. Participants who had been in a call for 10 s were billed over 90 s after an outage of 60 s, with `is_complete: true`.

**Cause.** A meter was confirmed only every 5 minutes, so a successor could not tell an outage of under 7 minutes from a failover. A longer outage lost up to 5 minutes before it.

**Fix and cost.** See [the usage heartbeat](../../decisions/usage_heartbeat.md).

**Tests.** `UsageTest.DoesNotCountAShortOutageOfAllNodes`, `CountsALongCallThroughAFailoverAndNotALongOutageOfAllNodes` and `CountsAnOutageOfEtcdInWhichOnlyTheControllerFails`.
