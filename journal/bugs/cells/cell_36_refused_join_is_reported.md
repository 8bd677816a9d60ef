# CELL-36: a join was refused without a fault, and still reported

Found in simulation, with 300 ms between regions. Six workloads with 30 seeds each showed 13 such refusals, and one `participant.joined` for a refused join.

| Cause | Fix | Refusals left |
|---|---|---|
| A node's cache still named a home that had been lost and had returned. The refusal of that cell and a second lookup used up the join's time. | An entry has the cell's `loss_count`. | 5 of 13 |
| The edge gave up one round trip after its deadline. A handshake with the controller or a retransmission takes more, and the join was then committed. | It waits four round trips for the answer. The controller's own time is one round trip shorter, and at least 100 ms. | 1, and no event for a refused join |

With the controller's full time, no refusal was left. But a handshake then made the refusal during an outage of etcd too late, in regional seed 30. Subtracting the round trip only for a link without an estimate of it changed nothing.

**Tests.** `CachedHomeTest`, `DistantJoinTest`.

**Cost.** A join whose home is cut off is refused three round trips later: after 2.1 s instead of 1.2 s at 300 ms.

**Open.** Such joins are now admitted, but 16 of the 180 runs have a join or resume that takes 1.0 to 1.7 s.

During a fault, a refused join can still give a `joined` and a `left`, as the manual says. The refusal and the commit are on two machines, so only a second commit per join could prevent that.
Holding the event until the edge confirms was rejected on paper: all later events of the call would wait for that edge, for 20 s if it fails.

With this change, `loss_of_another_cell_seed_3338.toml` failed with its own seed, and passed again after unrelated commits. About a quarter of its seeds fail with or without the change, some because the checker counts a client's return to its region as a lost connection.
