# LOAD-10: stops failed when all calls ended at once

Found by a model tester in the simulator. When the 40,000 calls of `peak_spread` ended at once, stops got 503 for over 20 s, and the checker reported about 200 saved segments as lost.

- Cause: 270,000 leaves are about 13 s of etcd's work. A batch had 64 transactions of any size, so it took longer than the proxy's window of 250 ms. The proxies then sent more batches, and barriers and writes
  timed out. A stop had the priority of a leave.
- The segments: the load generator gives a recording up when its stop fails, and never requests the final listing. The checker counts each polled segment that this empty listing lacks. So they were
  not read, and nothing showed a loss. The segments of that run were not read afterwards. The same workload now has each saved segment read back, with three copies, and the fix changes no storage code.
- Fix: a batch has about 192 writes. Stops, ends, removals, mutes, locks and the ledger writes of a stopping recording are urgent, and so is each transaction that one of them waits for.
- Rejected: leaves in the background. They would need over a minute, and a waiting leave would delay its call's next join by 500 ms.
- Test: `StopUnderLoadTest.StopsAndRemovalsGoBeforeLeaves`, which gets the same 503 without the fix.
- Cost: by the model's costs, 2% of etcd's time for more requests while it is overloaded.

| `peak_spread`, one run each | 0.3.0 | With the fix |
|---|---|---|
| Violations | 257 | 0 |
| Segments counted as lost | 196 | 0 |
| `saved_share` | 0.946 | 0.989 |
| Longest gap | 9.5 s | 6.8 s |

## Not shown

- The load generator waits 20 s for a stop, and the report has no figure for its duration. So this run does not show that each stop took under 10 s.
- Two of the 600 nodes logged "cannot reach etcd" 11 s after the end, which none did with 0.3.0. Their reads must have been unanswered for 600 ms while a monitor reached etcd. That was not traced.
- The run still fails the quality gate, for gaps and shed clients, as with 0.3.0.
