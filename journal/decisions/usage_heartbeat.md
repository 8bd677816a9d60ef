# Telling an outage from a failover in the usage

## Problem

A successor knew only the last change of a call's [meter](usage_meters.md), which can be 5 minutes old. It counted up to 7 minutes of an outage, and dropped up to 5 minutes of real use before a longer one.

## Options

Only the last was built. The figures are computed, for 13,000 calls of tenants on 1,000 nodes.

| Option | Result |
|---|---|
| Confirm each meter every 5 s | 2,600 call transactions a second. |
| Skip the unconfirmed time unless a live node is older than the meter | No writes. But it drops up to 5 minutes after a quick restart of a single node, or when the last node of a rolling restart crashes. |
| **One heartbeat key per incarnation that controls a meter, every 5 s** | At most 200 small writes a second, and none without tenants' calls. |

A successor reads its predecessor's key before the claim, unless the meter changed within 15 s. If the heartbeat is under 15 s old, it is a failover, and the meter continues unchanged.
Otherwise the time since the heartbeat is skipped.

Heartbeats also stop while only etcd is down, and the edges then serve their participants. So the time still counts, up to 7 minutes, if half of the nodes registered before that heartbeat and still run.

## Wrong guess

"The view shows which nodes have survived." While most nodes are down, the monitors revoke none, so the first node that returns lists all others as live. The successor therefore asks up to five of them for their incarnation.

## Cost and limits

- The failover of a tenant's quiet call takes one more read of etcd. After an outage, the claim can wait 500 ms for nodes that do not answer.
- An outage drops up to 5 s before it, and one of under 15 s can count. Participants who do not return still count the 20 s until their timeout.
- Participants on the surviving nodes of an outage of most nodes are not counted while their controller is down. If the controller survives instead, those on failed nodes count until their timeout.
- A predecessor of 0.3.0 has no heartbeat, so the rule of 7 minutes applies to its calls.
