# OPEN-40: the 32nd undecodable interval never ended

Found by a model tester, from reading. The test reproduced it.

**Cause.** A ledger stores 32 intervals, and ignored every later change.

**Fix.** The two closest intervals are joined instead.

**Test.** `UndecodableIntervalsTest.EndAlsoBeyondTheNumberThatALedgerStores`

**Cost.** The changes after the 63rd are stored only when the ledger closes, which bounds the writes as before. Until then, and after a crash, the last interval stays open.
