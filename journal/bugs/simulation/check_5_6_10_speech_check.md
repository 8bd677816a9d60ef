# CHECK-5, CHECK-6, CHECK-10: the recording checks skipped too much

**Found by** a model reading the checker.

| ID | Before | Now |
|---|---|---|
| CHECK-6 | Only heard speech, without the first 2 s and the last 0.5 s. Any fault of any node excused a gap. | Also speech that an edge certainly received, from the start's answer on, at the first `stopped` answer and after the run. Only a fault of the speaker's edge, or of a remote edge's home or route, excuses a gap. A recording without such a fault may have no gap at all. |
| CHECK-5 | Lip sync was not checked around any fault. | It is checked around faults of disks, clocks and etcd. It is still skipped around faults that can delay packets. |
| CHECK-10 | With the home cell down, only single segments were checked. | Also their order, the markers between them, the coverage of the timeline and their copies. The lost cell's segments are still not read after a restart. |

[The decision](../../decisions/speech_coverage.md#the-simulators-check) has the results.
