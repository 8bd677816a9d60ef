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

## The design

[The manual](../../docs/operate/overload.md#relocation) has the rules. Three choices matter:

- **The demand comes from the sent rate.** A saturated node measures a load of 1 at any demand. It sent 90 Mbit/s where its clients would have got 210, which gave the true 2.3 at the third sample.
  One round of moves therefore suffices. A second one comes 1 s later, and that is too late for the p99.
- **The target reserves the room.** Published loads are 200 ms old, count a failover's clients twice for a second, and show two nodes that slow down together to each other as healthy.
- **A reconnect if the input waits, and otherwise a handover.** Neither needs a new message for clients, so the SDK of 0.3.0 follows both.

## Options

Simulated, with the corrected queue. Each cell has the resume p99 and the longest resume in ms, for one seed each. Rows in a block share all other code.

| Option | Plain load | `--load 1.45` |
|---|---|---|
| No relocation | 27,900; 27,900 | 27,900; 27,900 |
| **How the clients move** | | |
| A: always a handover | 2,193; 2,546 and 2,787; 3,202 | 2,894; 3,133 and 2,419; 2,699 |
| B: a reconnect to the target | 1,251; 1,412 and 1,233; 1,582 | 1,296; 2,096 and 1,262; 2,016 |
| **Which go first** | | |
| The heaviest calls | 1,865; 2,827 and 1,917; 2,427 | 2,451; 3,086 and 1,608; 2,041 |
| The most weight per client, which keeps phones | 1,318; 1,479 and 1,304; 1,635 | 2,857; 3,132 and 1,599; 1,943 |
| **While they leave** | | |
| Their video stops | 1,318; 1,479 and 1,241; 1,470 | 1,359; 2,180 and 1,354; 1,753 |
| It continues | 1,318; 1,479 and 1,312; 1,642 | 1,349; 1,515 and 1,364; 2,163 |

A is in commit 71d9fd6a: `ClientConnection::Relocate` takes it unless `is_urgent`. Its two connections add to the queue, and its senders stay until the commit. It also lost speech, which was
[a bug of every handover from a slow node](../bugs/recordings/slow_node_handover_speech.md). Stopping the leavers' video gained nothing, and told five times as many viewers of an overload. That variant and
"heaviest first" were a few lines each, and were not committed.

## Wrong guesses

- **The queue is the signal.** On real processes it stayed at 10 to 50 ms for a second, because batches grow, and only then collapsed. The load had jumped from 0.2 to 0.9 in the second sample.
- **A request per target, for the calls chosen by published loads.** The nodes of the lost zone looked emptiest, so they attracted the calls, and each retry crossed the queue again.
  The node now asks all candidates at once for more than it needs, and frees the rest.
- **Keep the node at 65%.** The backlog and its keyframes then held it saturated for 1.3 s. With 50%, and a retry without waiting for the next sample, seed 1 at `--load 1.45` went from 2,857 to 1,359 ms.
- **Each sample gives a better estimate.** While clients leave and input is dropped, the estimates ranged from 1.0 to 3.6, and emptied the node into targets that were full. The estimate now holds.
  Holding the very first one failed too: it includes samples from before the slowdown, and read 1.5 for a true 3.3. Seed 8 then had 113 late resumes. It may rise for 200 ms.
- **A target's mean cost predicts its room.** When all nodes slowed down together, the emptiest took 50 clients at its old cost.
- **Clients should make room for starving encoders.** On eight contended cores that sent all 270 away, although they took a fifth of the time. With other machines short of cores too, the moves cascaded:
  588 late resumes in one run, against 65 in the next run of 0.3.0. Only the packet path's demand now moves clients at once.
- **Timers run in time.** On a real saturated node the assignment waited up to 300 ms behind other timers. It is urgent now.
- **A session that only waits for its queued speech is harmless.** Its subscriptions followed the senders that had moved, and asked each for a second keyframe, which takes a phone 0.6 s.
  The p99 rose from 1.2 to 1.5 s, and four of sixteen runs had resumes over 3 s. Such a session now has an empty view.
- **A room's handover is as safe as in a drain.** A model tester found [two](../bugs/rooms/reloc_1_relocation_without_etcd.md) [ways](../bugs/rooms/reloc_3_previous_node_answers_481.md) in which it was not.

## One machine

**Simulated**, commit a106983f, seeds 1 to 8. No run had a violation or a false failover.

| Load | Resume p99, ms | Longest, ms | Served from 5 s after the loss |
|---|---|---|---|
| Plain | 1,109 to 1,202 | 1,177 to 1,412 | 100% in all |
| `--load 1.45` | 1,181 to 1,417 | 1,368 to 2,169 | 100% in seven, and 99.2% with seed 8 |

Seed 8 served 100% until [the fix of PLAN-1](event_refusals.md) let the cluster admit more of its burst: it refuses 147 clients instead of 315.

**Real processes** on 32 AMD EPYC cores, alternating with 0.3.0. The host withheld 20 and 10 CPU-seconds from the first and third rounds of a106983f, and under 2 from the other rows.

| Build and workload | Resume p99, ms | Longest, ms | Served from 5 s after the loss |
|---|---|---|---|
| 0.3.0 | 27,900 in all three | 27,900 | 80%, 81%, 78% |
| a106983f | 6,029; 2,810; 1,615 | 6,315; 2,962; 1,844 | **37%**, 93%, 88% |
| The same, killing that node instead | 824; 1,675; 1,720 | 977; 1,844; 1,759 | 74%, 58%, 82% |
| The same with the slow node, and six recordings instead of twelve | 2,150; 1,318; 1,314 | 2,555; 1,546; 1,511 | 88%, 97%, 84% |
| a17c017e, in an earlier series | 2,941; 2,030; 2,263 | 3,131; 3,052; 3,249 | 86%, 99%, 94% |

**So the goal is missed on real processes.** Five of these cores cannot carry this load: even the limit, killing the slow node, serves only 58 to 82%. But with half of the recordings the targets should have had room, and 112 to 300 clients
were still shed. That was not traced. A guess: a reservation counts the packet path without its cost per iteration, so it overfills a core that the encoders share. In the run with 37%, relocation did worse than 0.3.0.
On a Xeon whose packet path costs about half as much, earlier builds served 99.9 to 100% with a p99 of 1.4 to 1.6 s, in all but one run, whose load generator was saturated.
Each run with twelve recordings violated `budget`. Each with six had one or two `recording` violations. The first of each is a handover without a gap marker, which the checker accepts only from a node with a declared fault.

`planned_zone_loss.toml --load 1.14` has 781 participants, slightly more than `ronde plan` puts on its six nodes. Both 0.3.0 and a17c017e served 100% in three alternating runs, without a violation or any shedding.
So that needed no change.

## Twelve machines

`peak_machines.toml --scale 0.6`: 1,884 participants on twelve nodes of 8 cores (AMD EPYC), with twelve load generators and five control hosts, through tunnels at MTU 1500. At 35 s, four nodes, their watchdogs
and two control hosts got SIGSTOP. In a run with a slow survivor, real-time processes took 75% of each of its cores from then on. The hypervisor took up to 4.3 further cores of some survivors, differently in
each run, and a load generator was saturated in half of the runs. Every run is listed, in order.

| Build | Slow survivor | Resume p50 / p90 / p99 / max, ms | Over 3 s | Served from 5 s on | Other violations |
|---|---|---|---|---|---|
| 71d9fd6a | No | 325 / 636 / 1,484 / 2,140 | 0 | 100% | 2 |
| 0.3.0 | No | 297 / 614 / 1,149 / 1,344 | 0 | 99.97% | 0 |
| 71d9fd6a | Yes | 292 / 1,258 / 1,765 / 2,093 | 0 | 99.95% | 9 |
| 0.3.0 | Yes | 788 / 13,312 / 14,500 / 19,980 | 1,389 | 87.5% | 108 |
| 71d9fd6a | No | 311 / 666 / 1,242 / 2,066 | 0 | 99.95% | 17 |
| With a longer memory of contention | Yes | 301 / 2,154 / 2,855 / 11,530 | 25 | 99.95% | 15 |
| 0.3.0 | Yes | 490 / 3,844 / 4,547 / 5,365 | 996 | 99.45% | 0 |
| The same new build | No | 310 / 699 / 1,278 / 1,894 | 0 | 100% | 1 |
| 0.3.0 | No | 325 / 1,106 / 1,726 / 2,519 | 0 | 99.9% | 143 |
| The same new build | Yes | 542 / 1,529 / 2,341 / 4,071 | 17 | 99.3% | 192 |
| Also despite late acknowledgements | Yes | 1,117 / 3,099 / 3,738 / 19,980 | 588 | 98.1% | 36 |
| 0.3.0 | Yes | 764 / 2,494 / 3,129 / 3,576 | 65 | 91.5% | 24 |
| The same new build | Yes | 459 / 1,519 / 1,909 / 3,135 | 1 | 99.45% | 5 |
| **The estimator of a17c017e** | Yes | 312 / 1,159 / **1,544** / 2,061 | 0 | 99.98% | 1 |
| 0.3.0 | Yes | 741 / 13,058 / 19,980 / 19,980 | 1,959 | 87.3% | 112 |
| **The same** | Yes | 456 / 1,358 / **2,451** / 2,556 | 0 | 99.97% | 3 |
| 0.3.0 | Yes | 1,130 / 14,811 / 19,980 / 19,980 | 2,123 | 86.4% | 32 |
| **The same** | Yes | 440 / 1,164 / **1,540** / 2,692 | 0 | 100% | 1 |

No run had a false failover, and none of the new builds a violation of order or of a single writer. Most other violations are late composite frames on machines that had lost cores.
The checker accepts a recording's handover without a gap only beside a declared fault, so it flags those that stolen time caused: 5 or 6 in three runs. In the one that was checked again without that condition, all were
without loss. **The new builds' last five runs were checked without that condition.** The run with 588 late resumes also lacked four speech packets without a marker, before
[RELOC-4's fix](../bugs/recordings/reloc_4_stale_speech.md), and had four reports of two simultaneous encodes during handovers. Neither was traced, nor was the room that took 11.5 s.

Without a slow survivor, these twelve machines had no tail on 0.3.0 either. So they do not show whether the 12.3 s of 120 machines are gone.

## What stands in the way

- **Phones.** The node decides after 0.4 to 0.6 s. The clients that the failover has just brought have no standby connection yet, and a phone needs another 0.9 s for a connection and a keyframe. That is the p99.
- **Composites need a free slot and the time for it.** `slow_survivor.toml` has twelve recordings and, after the loss, twelve slots. On real processes each takes 0.26 core, so the slow node's two cannot move,
  and run at about 10 frames/s. With eight recordings they moved within 2 s of the slowdown. The simulator gives encoders free cores, so it does not show this.
- **Rooms and renditions move through the slow node's queue.** At four times slower, a node of rooms resumed within 2.3 s. At seven times it took 6 s (TIME-14).
- **A large call** of 232 delays the node's peer socket too. Its resumes had a p99 of 1.9 s and a maximum of 2.8 s.
