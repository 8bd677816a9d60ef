# TRUNK-3: usage lost the minutes of a meeting whose controller was paused

Found by a model tester, as a regression of [ZONE-3](zone_3_4_usage_counts_outage.md). While etcd was down, only the controller was paused for 30 s. Usage had 0.88 of 2.43 minutes, and `is_complete: true`.

**Cause.** A wrong guess: "a node that outlives its lease would have been revoked if most nodes had run". No node is revoked while etcd or the monitors are down.

**Fix.** After such an outage, the node asks up to five others when they had their leases. It skips only the parts in which fewer than half of the nodes are known to have had one.
It commits no meter before their answers, and asks only after a read of etcd has succeeded, since their silence means nothing while it is still cut off.

**Rejected.** Asking whether the others still run, as a successor does: nodes that were all paused say yes.

**Tests.** `UsageOutageTest`.

**Cost.** One new request between nodes. After over 15 s without a lease, the first commit of a tenant's call waits for a read and a round trip, or about 3 s if a node does not answer. Nodes of 0.3.0 confirm no time.

**Still open (TRUNK-3b).** Nodes without a lease still forward to clients that stay. If over half of the nodes are in that state, as the only node is without its monitors, those minutes are not counted. That needs evidence for each participant from its edge.
