# Known issue 1.6: lost webhook events (partly fixed)

Known from the project's own notes ([webhook_delivery.md](webhook_delivery.md)). If the receiver was down and all three nodes with a copy crashed, the call's queue was lost.

**Cause.** The queue and its copies were only in memory.

**Fix.** Each holder appends a queue whose first event has waited 1 s to its `QueueLog`. After a restart it offers that queue as a copy of term zero, so any state in memory wins.

**Test.** `WebhookTest.QueueOutlastsCrashOfAllNodesAndIsDeliveredOnce`; it fails without the fix.

**Cost.** While the receiver is down, up to two syncs a second and 128 MB on a node. A node that crashed meanwhile can repeat delivered events after its return.

**Open.** Open stays get no `left` after such a crash (expected failure: `KnownIssueTest.StayThatSpansACrashOfAllNodesEnds`). Storing the members too was rejected: after an ordinary crash,
the returning node's stale session would absorb a new meeting, which would get no `call.started`. A queue whose nodes return after the call has new events is dropped, since it would arrive out of order.
The limits of 20,000 events and 24 hours, and the 0.1 s before the first copy, are unchanged.
