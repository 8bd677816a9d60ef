# Random fault simulation

The hand-written fault tests all passed, and each had one fault at a fixed time. The question was what combinations break.

## Design

- **The generator writes a workload file.** A replay, a reduced case and a regression test then use one format and one checker.
- **Small calls.** `smoke.toml` (13 clients) took 1.0 s. Three or four clients take 0.24 s, so 10,000 seeds take 40 core-minutes.
- **One process per seed**, so that a failed assertion names its seed. Process creation and page faults add about 15% as system time.
- **Few actions per seed**, repeated. Most late findings were several zone partitions or kills in one seed.
- **Overlapping faults.** The 3 s of the resume promise count from one fault, and a second fault 2.9 s later breaks them in any system.
  Leaving the timing checks out of those seeds would have hidden the lease stall below, so a further fault restarts the deadline instead.
  This needs `overlapping_faults = true`.

| State | Seeds | Failed |
|---|---|---|
| First run | 1 to 1,500 | 61 |
| Detours and the keyframe retry | 1 to 1,500 | 41 |
| Registration, start marker, frozen tile, first corrections of the checker | 1 to 4,000 | 14 |
| Speaker order, lease stall, delayed tiles | 3,000 to 7,000 | 7 |
| Revoked nodes as silent peers | 1 to 10,000 | 5 |
| Registration reads, arrival times | 1 to 10,000 | 4 |

A seed's history changes with the code, so the seeds below identify the finding only. Each fix has a unit test.

## Bugs in the product

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1019, 1318 | No video and no refusal while two nodes could not reach each other | Only relayed frames took a detour | [Detours in the transport](peer_detours.md) |
| 1278 | After a partition of 1 s, a subscription had no video for the rest of the run | The requested keyframe expired between the nodes, and a switcher that waited for its first one never asked again | Ask again after 1 s |
| 1212 | No composite for 5.9 s while one node was cut from three monitors | The node still reached etcd, so it could register after each revocation and be chosen as controller without a lease | Register only once a majority of monitors answers |
| 52, 121 | A recording began 5 to 7 s late without a gap marker | No writer had opened a ledger, and only ledgers made gaps | The controller stores when the call first had video |
| 58, 461 | A tile was flagged as frozen and changed | The compositor selected frames for pictures that it dropped for lack of a lease | Check the lease first |
| 3718 | Phones showed the wrong speaker for the rest of the run | A new controller took the order from one edge's state and the active speaker from another's, so the speaker never claimed again | Adopt both from the state with the most speaker changes |
| 3158 | A composite restarted 0.9 s after another call's | A controller that got its lease after the first report waited for the next report | Update when the lease changes |
| 507 | A tile was 461 ms late without a flag | A compositor that started during the sender's backlog took that for the minimum transit time | The ingress node marks delayed frames |
| 4635, 4869 | A revoked zone kept its leases and its clients until the partition ended | Earlier revocations had made it the majority of its view | Nodes revoked in the last 30 s count as silent |
| 2833, 5981 | Video resumed up to 0.3 s too late after a loss of most nodes and control hosts | A registration sent during the etcd election waited for its 1 s timeout | Read again every 250 ms |
| 3592 | Like 507 | The minimum transit time ignored frames that arrived early and waited for a repair | Use the packets' arrival time |

Found by reading: a client's reported composite position moved the shared timeline by up to 24 h. A small fixed limit would break the order
promise after a failover between nodes whose clocks differ, so the resume token now carries the limit. One session can still move the
timeline by 10 s.

With the ingress mark, I expected phones' keyframes to raise `frozen_tile_share`. `simulate peak_mix.toml --load 0.2` gave 0 before and after.

## Wrong expectations in the checker

| Seeds | It demanded | Now |
|---|---|---|
| 193, 629 | 30 frames/s from the composite's 15 frames/s rungs | The rung's rate |
| 252, 648, 1198 | A previous speaker whom no surviving process had heard | The cluster chooses the main view until the next turn |
| 816, 1447 | A recording from a start request that was refused during an outage | It counts from the accepted request |
| 883, 1150 | Output while both the monitors' majority and half the nodes were absent | None: such a node must stop |
| 491, 599, 5555 | A resume deadline for freezes that a client's own link caused, seconds after an unrelated fault | None while that link recovers, with `overlapping_faults` only |
| 544, 646 | That a tile never steps back when the viewer switches between two composites | It may, by 200 ms or with a flag |

The last row is a limit of the product rather than an error of the check. Holding the switch until the other composite's tiles catch up
would freeze the whole picture for as long as one tile is frozen.

My own first liveness check failed 32 of 300 seeds, because it allowed no late tile. Every case was a phone's tile for 2 to 11 frames, which
fits a keyframe's 200 ms on a 300 kbps uplink. It now allows 1 s. I also recorded a zone partition without the hosts that were down at its
start, so the checker missed two outages (980, 1129).

## Not fixed

Seed 8906 paused three of six nodes at once. A phone joined another node only after 2 s, apparently because its first two standbys were paused
too and it waited 1 s for them, and video resumed after 3,006 ms. Later changes gave that seed another history, but nothing addressed the cause.
Starting further attempts before the first two time out should.

The last run of 10,000 seeds had these failures. All are late or missing video; none is a wrong frame or a lost segment.

| Seed | Violation | Faults |
|---|---|---|
| 3624 | Resume after 3,373 ms | Two monitors are down and a node is cut from a third, so it has no lease and cannot be revoked. |
| 9194 | Resume after 5,207 ms | Two of five nodes are cut off, and a third is cut from both others but not from the monitors. No detour exists, and nothing tells its clients to move. |
| 8041 | Resume after 3,364 ms | Drains during and after an outage of four control hosts. Not diagnosed. |
| 6989 | A composite at 23.5 frames/s for 3.2 s | Two zones are killed in turn while etcd loses requests. Not diagnosed. |
