# `peak_mix` at full size: where the time goes, and what does not remove it

## Problem

`peak_mix` carries 81 participants per core on an AMD EPYC, with 4.1 cores beside the encoders. The aim was 88, which is 2.9 cores. **It was missed: the changes below give no gain that whole runs can show.**

| 32 quiet vCPUs of that machine, three alternating runs | Per core | Other cores | Forwarding p99, ms | Join p99, ms |
|---|---|---|---|---|
| 0.3.0 (326f8d15) | 81.0, 81.5, 80.8 | 4.10, 4.01, 4.14 | 2.62, 2.66, 2.72 | 689, 669, 672 |
| With the later fixes (5c7d6e32) | 79.9, 80.6, 83.7 | 4.29, 4.18, 3.63 | 2.86, 2.81, 2.79 | **821, 826, 822** |

The fixes cost no CPU time beyond the noise. They cost 150 ms of the join's p99, which now misses its target of 750 ms. The five slowest joins of a profiled run were the first frames of screens; the cause was not traced.

**The machine matters more than the code.** 5c7d6e32 carries 93.8 per core on 26 vCPUs of a Xeon of 2.1 GHz (one run), with 2.1 other cores.

## Where the time goes

Cores in the steady state, with 1,187 participants, 300,000 forwarded packets and 190,000 sent messages per second. The Xeon's column is 5c7d6e32, from `perf record -e cpu-clock` for 8 s and `schedstat`.
The EPYC's is from `schedstat` alone, as the mean of the three runs with switches below. The limits are estimates.

| Work | Xeon | EPYC | Limit on the Xeon |
|---|---|---|---|
| Main and media threads | 1.80 | 3.15 | 1.0 |
| `sendmmsg`, of which 0.30 is the receivers' softirq on loopback | 0.59 | | 0.55: the kernel's cost per message |
| `recvmmsg` | 0.09 | | 0.09 |
| Sleeping and polling, 7,400 iterations per second | 0.05 | | 0.03 |
| Queueing, packetizing and encrypting | 0.23 | | 0.10: AES-GCM, and two cache misses per packet |
| Decrypting, assembling and feedback | 0.21 | | 0.08 |
| Routing local frames | 0.14 | | 0.05 |
| Messages between nodes, with the routing of their frames | 0.11 | | 0.05 |
| Timers, allocation, recording and the rest | 0.38 | | 0.05 |
| Disk threads: 510 syncs and 3,400 context switches per second | 0.09 | 0.19 | 0.04 |
| Workers beside the burn; TCP threads | 0.03; 0.02 | 0.06; 0.04 | 0.02; 0.01 |
| etcd; monitors | 0.10; 0.03 | 0.22; 0.07 | 0.08; 0.02 |

There is no long tail: the Xeon's main threads are 35% busy, and wait 0.006 core for a CPU. No function of Ronde has 2% of their time.

## Options

One run changed five switches every 620 ms, in all 32 combinations twice, while a script read the main and media threads' `schedstat`. Each figure is the cores that the option saves.

| Option | EPYC, three runs | Xeon, one run | Kept |
|---|---|---|---|
| A busy socket leaves the epoll set | 0.065, 0.030, 0.009 | 0.022 | Yes |
| No IPv4 identifiers (`IP_PMTUDISC_DO`) until a datagram needs fragments | 0.015, 0.054, 0.013 | 0.048 | Yes |
| The main thread bound to a core while it rarely waits there | 0.011, 0.030, 0.004 | 0.122 | No |
| A stack of freed blocks in front of mimalloc | 0.007, 0.008, 0.022 | 0.036 | No |
| Iterations of 1 ms instead of 0.6 ms on a large call's nodes | 0.221, 0.228, 0.201 | 0.116 | No |

The rest comes from three profiles on the Xeon, two before and one after, scaled by the functions that did not change. Only the order of magnitude holds.

| Option | Before, after | Kept |
|---|---|---|
| A timing wheel before the heap of timers | 0.035, 0.024 | Yes |
| HMAC contexts that are reused (all of libcrypto) | 0.021, 0.010 | Yes |
| No zeroing of the RTP header's buffer and of the list of segments | 0.026, 0.012 | Yes |
| One buffer per thread for the results of feedback | 0.014, 0.008 | Yes |
| No `memmove` per serialized field | 0.014, 0.008 | Yes |
| Reused batches between loops, and one reference count per batch of datagrams | Not measured apart | Yes |
| Prefetching the retransmission history and the frames that it releases | No change | No |

**Wrong guess: migrations explain the EPYC.** A main thread changes its core at 28% of its wake-ups on the Xeon, and a permanent binding saved 11% of its time there. The adaptive one held for only 21 to 41% of the time on the EPYC,
and saved under 1%. Presumably the host moves a sleeping vCPU anyway; that was not measured. It also made the Xeon's workers wait 0.8 to 1.2 cores instead of 0.04, and raised its p99 from 1.7 to 1.9 and 2.6 ms.
The code is in the commit "Bind a busy node's main thread to one core", which the next one reverts.

**Longer iterations** break the target of 3 ms. With the threshold of a parallel fan-out kept at 0.6 ms, the p99 was 3.4 and 3.6 ms at 1 ms, and 3.2 and 3.0 ms at 0.8 ms, while the host began to withhold CPU time.

## Result

`peak_mix` cut to 34 s on the EPYC, four alternating runs, which all passed the gate:

| | Per core | Other cores | Forwarding p99, ms |
|---|---|---|---|
| 447e2e06 | 83.2, 82.6, 82.3, 82.7 | 3.70, 3.81, 3.86, 3.80 | 2.45, 2.66, 2.64, 2.65 |
| With the kept changes | 82.9, 82.5, 82.6, 84.1 | 3.77, 3.84, 3.82, 3.56 | 2.47, 2.58, 2.59, 2.44 |

The parts add up to about 0.1 core, which is less than the difference between two runs. An earlier series with `uneven_mix` and `peak_mix_software` is void: the host withheld up to 1,356 vCPU-seconds per round,
and both versions failed the gate then. Its first two rounds gave `uneven_mix` 211 and 188 per core before, and 197 and 198 after.
On the Xeon, beside other work, `uneven_mix` passed the gate. `peak_mix_software` failed it once there, with a median delay of 14 ms and 10,009 violations, and passed in a second run. The other work is the likely cause, but that is not proven.

## What stands in the way

88 needs 0.9 core less than these runs. If the Xeon's shares hold, the kernel's part of the packet path is 1.3 cores on the EPYC, and the disks and the control hosts take 0.5. So the user time would have to halve, and it is
cache misses in a hundred functions. The largest single item is an iteration, at about 90 us on the EPYC: 0.67 core in all, which the delay's target requires.

Not tried: short iterations only while a large call's frame is expected (at most 0.2 core); one wake-up for a write and its sync, and for several reads of the scrub (an estimated 0.05);
link-time and profile-guided optimization.
