# Real processes at scale

## Several load generators

| Option | Outcome |
|---|---|
| Split by client | Not built. Every delay would span two clocks, whose error is as large as the 10 ms that it measures. |
| Split by call | Chosen. Only faults and node samples cross clocks. A call must fit one machine, which limited town halls to 35 members here. |
| Trust the generators' wall clocks for the start | Not built. They agreed within tens of milliseconds, but nothing would have shown if they had not. Each generator reads the clock of node 0. |

`check` refuses an incomplete set of histories, and a generator refuses to start if one of its nodes does not answer. Both hurt at 600 machines,
where some link or machine was always broken. The last run there used a build without those two refusals, which left the missing generator's calls out.

## Thinned media

The simulator's clients without media have no ICE or DTLS, which a real node would time out. A test transport in the node would have hidden the
costs that the run is for. Thinned clients are therefore real clients that send almost nothing. They do answer keyframe requests, which a node would otherwise
repeat for ever. They ping after 2 s, not 300 ms, since silence is their normal state. A node with 450 of them takes 0.2 core.

## Method on separate machines

Virtual machines (AMD EPYC, Linux 7.3) at MTU 1500, in a tunnel that uses their cores and carries at most about 600 Mbit/s. The host took up
to 1.5 of 8 cores. Each machine ran one script, which started its process, sent SIGKILL at a fixed time and restarted it 10 s later. A fault's time
was entered 20 ms early. The seed of `peak_machines` is the one of 40 that gives the three sizes the most equal load.

| Nodes | Cores | Participants per node | Town hall | Burst limit | Result |
|---|---|---|---|---|---|
| 5 | 4 | 116 | 47 | Off | No violation |
| 5 | 8 | 208 | 47 | Off | 16 `resume`, 1 `composite_deadline`: the link was full after the kill |
| 5 | 8 | 162 | 69 | Off | No violation; 0.4% unserved before the kill (`keyframe_bursts.md`) |
| 20 | 8 | 159 | 69 | Off, then 250 | 83 `resume`, then 1 `budget` |
| 20 | 8 | 159 | 35 | 150 | Twice without a violation |
| 5 | 8 | 163 | 35 | 150 | No violation |
| 60 | 8 | 158 | 35 | 150 | 4 `composite_deadline`, of 218 to 251 ms |
| 20 | 1 | 451, 2% with media | 148 | Off | 2 false failovers and 13 violations; one core cannot send a town hall |
| 600 | 1 | Towards 450 | Thinned | Off | Twice a collapse (`retry_storm.md`) |
| 600 | 1 | 292 | Thinned | Off | 8 false failovers, 3 violations |

- Three of the four late composite frames at 60 nodes came within 200 ms on three nodes. No node's machine stalled and no generator was over 44 ms late, which
  points to the tunnel. It was not traced.
- One control host's machine was lost during or after the second 20-node run, so the runs with 5 and 60 nodes had four. The killed node's watchdog
  timed out on etcd in the latter, and the monitors revoked the node: its `resume_ms.max` was 2.6 s, not 1.5 s.
- At 600 machines, a first packet to a peer can be delayed by the tunnel. The first two runs sent one datagram to every machine each 12 s to avoid that.
  It was a mistake: an idle machine then took 0.18 core, and 0.03 without.
- The 8 false failovers were not traced. Six came within 7 s, at 155,000 participants. A real-time probe on each machine saw no stall.
  When all clients left at the same instant, 38 more nodes were revoked.
- Five nodes took 2,200 thinned joins and 333 new calls a second to test etcd: 1,540 transactions and 400 writes a second cost its five members 2.9 cores. The load
  generators were saturated and a quarter of the clients left before they had joined, so the run says nothing about join times.

## One machine

The first run with 600 processes had 10,094 lease expiries and one revocation. Other jobs loaded the machine, and thinned rooms redialled every 3 s
for lack of media. A later start failed because the 3,600 ports reached into the ephemeral range. Both faults of the load generator are fixed.

## Soak

A restart hides a leak, and `random` targets would have reached every node. Two groups therefore pin their encodes to nodes 0 and 1, and the faults that end a
process go to `most_encodes`. The first start measured the heap with `mallinfo2`, which reads zero under mimalloc, and was repeated after ten minutes.

The resident set rose from 43 to 55 MiB in the hour, with a flat heap. Since `heap_bytes` covers only the main thread, the same calls were run in 23 minutes on later
code, which has SIP rooms, placement and the keyframe cache, once with each allocator:

| Allocator | Resident set after 2, 12 and 21 minutes | In use |
|---|---|---|
| mimalloc | 46, 56, 59 MiB | Main thread: 1.7 MiB more at the idle end than at the start |
| glibc | 43, 49, 51 MiB | All threads: 8 to 12 MiB throughout, and 8.0 to 8.3 at the idle end; the arena grew to between 19 and 24 |

So the growth is most likely free memory that the allocator keeps. Both runs had no violation, and both failed the hourly bounds of `soak.toml` for the resident set and
for etcd's size, with 2.6 times the call rate; the glibc run also ended with 20 more descriptors, where the bound is 16. In each, a restarted process exited at once. Where the log was read, it had found its port in use:
that machine's ephemeral range starts at 16384, which `bench` now avoids. A second full hour on the later code ended within seconds for the same reason, which was noticed too late to repeat it.
