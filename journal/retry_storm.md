# Overload of 600 nodes does not end by itself

One amplifier was removed, and the collapse stayed. `overload_shedding.md` has the later work on the suspects below, measured on three nodes.

## Problem

`peak_spread` ran on 600 one-core machines, with thinned media and 300 sampled calls (method: `real_scale_runs.md`). Up to 169,000
participants, the machines' load rose linearly to 55%, of which the node was 15 points and the tunnel most of the rest. Within the next 10 s all 600 were
saturated, and they stayed so until the clients left.

| Per machine | 10 s before | After |
|---|---|---|
| Packets sent per second | 2,300 | 6,400, the machine's limit |
| CPU of the node process | 0.15 | 0.13 |
| Nodes that answer `GET /v1/node` in 1 s | All | A third, later two thirds |

The nodes counted 9,613 lease losses, 1.4 million relay parent failures, 5.2 million detoured packets and 107,000 resumed clients. Only 73
incarnations were revoked: the monitors' grace period held.

## First guess: the search for detours

A link without an acknowledgement for 100 ms probes the direct path and three detours every 100 ms, which is 14 packets a round for a link that normally
carries a few per second. A node has hundreds of links, so one that is late by 100 ms is sent thousands of probes a second, and sends as many.
Retransmissions add 7 to 28 a second per link.

The intervals now grow with the number of peers from 32 on, up to 20 times. In `peer_test`, 300 stalled links send less than twice the
packets of 30. The first version sent a round only with a retransmission, which delayed the second round to 3 s; the test found that after the run below had started.

| Run | Collapse at | Relay parent failures | Control messages | Detoured packets | Revocations |
|---|---|---|---|---|---|
| Fixed intervals | 169,000 participants | 1.4 million | 44 million | 5 million | 73 |
| Scaled intervals | 165,000 participants | 3.0 million | 73 million | 21 million | 83 |

**It gained nothing measurable.** The saturated machines carried other retries instead. The comparison is poor, since the network had broken
links to 4 machines in the first run and to 24 in the second, and 2 and 9 of the load generators did not start or were lost. The change stays because
the old rate grew with the cluster. It costs time: with 320 peers, a search whose first round fails needs 2 s more, where it needed 100 ms.

## What is known

- The machines could not have carried the run: their load extrapolates to 80% at the peak, and the busiest were near 100% earlier.
- With 175,000 participants, 20 sampled calls and no keep-alive traffic, the load was 45% and there was no collapse.
- The remaining suspects, by their counters, are the relay's subscription retries, which do not back off, clients that leave a node without a lease,
  and frames that stay on a detour at twice the cost. Each adds load when a node is slow. Their shares were not measured.
- The simulator charges far less per packet than this tunnel. A node capacity in packets per second would let it reproduce the collapse.

## With the metadata proxy and overload control

The full peak now holds on 600 real nodes, and [the loss of a zone](real_scale_runs.md#600-nodes-with-the-full-peak) starts the same collapse. The limit
was the packet rate of each machine's tunnel, one thread that took 96% of a core. Nodes took 0.2 to 0.3 core, so their overload control saw no overload.

| One machine with four nodes and 1,800 clients, 45 to 75 s after the loss | Per second |
|---|---|
| Packets offered to the tunnel, and received from it | 68,000 and 40,000 |
| TCP connections attempted, and accepted | 3,060 and 26 |
| Peer packets of one node, and those on a detour | 4,640 and 1,950 |
| Retransmitted share of its peer bytes | 49% |
| Its relay parent failures | 363 |

Two amplifiers remain:

- The load generator's `NodeConnector` starts new handshakes every second without a backoff, unlike the SDK. Its sockets were most of the packets.
- Node traffic alone kept the tunnels busy: 30 s after the clients had stopped, 192 of 600 nodes answered a request, and that number was still rising.
  Detours help against one broken link, and double the cost when all links are congested.

Neither was changed, because no further run at this size could have checked the change.
