# READ-12: a takeover forgot a confirmed dial, whose repetition rang the room again

Predicted by a model's review, and shown on real processes by a model tester.

**Cause.** An answer waited for the partner's copy only if its command had an ID, which exists for deduplication. A dial needs none. Nor did a node's claim of a dial wait, so the partner could dial again by itself.

**Fix.** Each request about a dial or a live stream waits for the copy, including the claims. So no INVITE leaves before the partner knows of it.

**Cost.** A round trip to the partner for each of these requests, and up to 340 ms when the partner fails.

**Test.** `CellTakeoverTest.ConfirmsNoStopOrDialThatATakeoverUndoes`.
