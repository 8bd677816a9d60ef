# LEAD-4: a call of thousands of sessions ended its cell's protection

Predicted by a model's review. Reproduced in simulation with 6,000 sessions and 40 ms per transaction of the partner's etcd.

**Cause.** The 340 ms of silence counted from the start of a copy, which reads 500 keys and wrote 52 per transaction. Each error began the whole copy again.

**Fix.** Silence counts from the partner's last response, and a failed transaction is repeated by itself. The copy at the start of a term never ends that term. A new controller reads only the copy's head if that is of the state that it has read. See [one rule for copies](../../decisions/one_rule_for_copies.md).

**Test.** `CellCopyTest.CallOfThousandsOfSessionsKeepsItsCellProtected`.

In one run on real processes and etcd, a cell with a call of 3,000 sessions was protected 3.9 s after its partner's start, without a lost term. After the cell's loss, all 30 sampled sessions resumed. Their clients had disconnected, so the run had no media.
