# LOAD-1: one call filled etcd

Found by a model tester. A moderator changed 1 KB of metadata 45 times a second in a call with 240 KB of settings. After 190 s etcd was at its quota, and nobody could join any call.

- Cause: each change stored all settings, and nothing bounded the bytes.
- Fix: a patch in the head, and a [budget per call](../../decisions/call_write_cost.md).
- Tests: `WriteBudgetTest`, `CellTakeoverTest.PartnerHasTheChangesThatWereStoredAsAPatch`.
- Cost: sustained changes beyond 128 KiB/s get 429. While a call has a patch, a node of 0.3.0 cannot control it.
