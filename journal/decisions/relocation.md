# Moving work off a saturated node

## Problem

After a zone's loss on 120 machines, the resume p99 was 12.3 s while the mean survivor had 2.2 idle cores ([where the time goes](where_the_time_goes.md)). A slow survivor kept its calls and shed
their video. `workloads/slow_survivor.toml` shows that on one machine.

## Where the time went

Commit 5c7d6e32, nine real processes on a Xeon with 32 cores, one run for the times and one with a probe of each load sample. Times count from the fault.

| Phase | Limit, and how it is counted | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| A resume after the zone's loss, ms | About 80: the closed WebSocket, a switch and a keyframe | 82 | 95 | 97 | 98 |
| A resume after the slowdown, ms | About 1,100: killing that node instead, in the simulator | 1,246 | 3,824 | 4,665 | 4,887 |
| A node's last resume, ms | The same | 1,748 | 4,887 | | 4,887 |

| Share of a survivor's core, 1 to 5 s after the loss | The five healthy nodes | The slow node |
|---|---|---|
| Packet path, computing and sending | 0.17 to 0.25 | 0.95 to 1.01 of the wall time, a quarter of which it ran |
| Encoders | 0.52 | 0.10 to 0.14, where they needed 0.52 |
| Idle | About 0.25 | 0 |
| Longest wait of the input, ms | 0 | 160 to 334 |

The disk was not measured apart. The tail is 1.1 s, and all of it belongs to one slower machine, whose viewers were then shed to the end of the run: 88% of the seconds were served. So the work must move.

**The simulator's queue was wrong in two ways.** It dropped client packets after 100 ms instead of 300 ms. And it had one queue for everything, so a backlog of media also delayed timers, signalling and
the peer socket, which a real loop serves between batches. With both corrected, seed 1 had 896 resumes over 3 s and served 84%; the real runs had 188 and 281, and served 88%.

## The question for separate machines

One machine shows neither a silent failure beside a real network, nor machines that lose cores to a hypervisor, nor nodes with media threads. Does relocation keep a zone's loss within 3 s on twelve such
machines, with and without a survivor whose cores other processes take, and does it ever make a healthy failover worse?
