# AFTER-5: a healthy cell stopped when its partner and one member of a distant directory went silent (fixed in two steps)

Found by a model tester. Release 0.3.0 has it too, and the shorter lease made it worse.

**Symptom.** With directory transactions of 150 ms or more, the healthy cell lost its lease after 1.6 s, and its calls were silent for up to 7 s.

**Cause.** `EtcdStore` took the distance for [an overloaded etcd](../../decisions/slow_etcd.md). It hedged a read only after 250 ms plus four response times, which leaves no time within the timeout of 1 s.
It also permitted two reads in flight for all members together, and a silent member holds each for 7 s. So the release of the protection came too late.

**Fix.** The directory's client hedges after 250 ms plus one response time, and has those limits per member. The clients of a cell's own etcd are unchanged. The two parts were not measured separately.

| The tester's script | Runs with a lapse of the lease | Longest silence |
|---|---|---|
| Before, 150 ms | 2 of 2 | 5.86 s |
| Before, 300 ms | 1 of 1 | 2.80 s |
| After, 150 ms | 1 of 5, in a single sample | 0.03 s |
| After, 300 ms | 2 of 6, for 0.2 and 0.8 s | 0.14 s |
| After the second fix, 300 ms | 0 of 6 | 0.03 s |

**Second fix.** At 300 ms, the hedge, the read and the write still took 1.15 s, and began with 1.2 to 1.6 s of the lease left. A read of the cell table now goes to all members at once, and the write to the one that has answered first.

**Test.** `EtcdStoreTest.SilentMemberOfADistantEtcdBlocksNoReadOfAnother` and `UrgentReadOfADistantEtcdGoesToEveryMember`.

**Cost.** An overloaded directory of three members can get three times as many parallel requests from each monitor. That case was not measured.
