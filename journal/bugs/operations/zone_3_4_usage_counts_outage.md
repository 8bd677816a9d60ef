# ZONE-3, ZONE-4: usage still counted two kinds of outage

Found by a model tester. [READ-9](read_9_usage_counts_outage.md) covered only an outage that ends with another controller in the same cell.

| ID | Trigger | Cause | Fix | Test |
|---|---|---|---|---|
| ZONE-3 | All nodes are paused or cut off, and continue as the same incarnations. | The controller did not change, so nothing looked for an outage. | Each node notes when it had no lease for over 15 s, and removes that time from the meters that it commits, [unless the others have run](trunk_3_paused_controller_loses_usage.md). | `UsageTest.DoesNotCountAPauseOfAllNodes` |
| ZONE-4 | A cell goes down with its partner or the directory, so the takeover is late. | The lost cell closed its meters at the takeover. | It closes them at its last heartbeat or lease renewal, if that is over 15 s earlier. | `CellUsageTest.DoesNotCountAnOutageThatATakeoverEnds` |

**Cost.** A timer of 1 s on each node, and one read for each meter of a returning cell. Participants whom a node still serves without a lease are not counted.

**Limit.** After ZONE-3's trigger, an open call shows the outage until its next commit, at most 5 minutes later.
