# FIX-35: a rolling restart evicts call history

Found by a model tester, and open. Six nodes' logs were about half full. After one rolling restart, the oldest calls had 16 of 24 connections, with `is_complete: true`.

**Cause**, by reading. Each restart copies entries to another backup, and no node drops a surplus copy. The logs fill up and evict their oldest entries. It predates OP-26's fix.

**No fix was attempted.** A node can drop a copy only if it knows of two others, and copies are not acknowledged.

**Test.** `CallHistoryCapacityTest.RollingRestartKeepsHistoryThatFillsHalfOfTheLogs`, an expected failure.
