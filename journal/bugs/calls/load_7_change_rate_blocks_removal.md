# LOAD-7: 2,048 changes in 10 s blocked a removal

Found by a model tester. After 2,048 admissions, a removal, a stop and an end got 429.

- Cause: the head kept the result of each command for 10 s, and refused commands when that list was full.
- Fix: the head keeps the [newest results](../../decisions/call_write_cost.md), and there is no such limit.
- Tests: `WriteBudgetTest.AdmitsFiveThousandAtOnceAndThenRemoves`, `WriteBudgetTest.RepeatUndoesNoLaterCommandAfterItsResultHasLeftTheHead`.
- Cost: if the controller changes during a burst, its older requests get 503.
