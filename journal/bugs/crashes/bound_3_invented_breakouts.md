# BOUND-3: one moderator filled etcd through invented breakouts

Found by a model tester who tried to break the write budget. Each `move` named a new breakout as its source, and so got a new call with a budget of its own: 25 MiB/s, until nobody could join any call.

**Fix.** A node admits 2 such requests per second of one call, after a burst of 200, and counts each 4 KiB of the body as one more.

**Rejected.** Refusing a source that does not exist: a moderator makes one exist by visiting it. Moving only identities that are connected there: a move of somebody who is offline would then resolve without effect.

**Still open (BUDGET-1), by reading.** The budget is per call. A moderator who moves itself from breakout to breakout, or a key that creates calls, gets a new one each time. A bound needs a budget per main call and per tenant.

**Test.** `UnusualMessageTest.ModeratorCreatesABoundedNumberOfBreakouts`.
