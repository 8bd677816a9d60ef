# READ-11: a join or leave whose controller failed was never copied to the partner

Predicted by a model's review, and shown on real processes by a model tester.

**Cause.** Only a store's own commits started a copy. What it had merely read, after a change of controller or a lost response, waited for the call's next change, without a bound.

**Fix.** Each read of a live head schedules a comparison with the copy, within a random second. The review proposed to store the last sequence that the partner needs in the head. That saves the comparison for calls that have only changed their controller, but is one more fact to keep right.

**Cost.** One read of the copy and one write in the partner's etcd for each call whose controller moves, by reading the code. It was not measured at scale.

**Test.** `CellTakeoverTest.CopiesAJoinWhoseControllerHasFailedBeforeItsCopy`.
