# REGION-2: a takeover undid a recording's confirmed stop

Found by a model tester, who repeated a stop after its 503 in a cell that was cut off.

**Cause.** The first request committed the stop locally, and failed while it waited for the partner's copy. The repetition found `stop_time` in the record, and answered 200 without asking the controller.

**Fix.** In a deployment, each stop goes to the controller, whose answer waits for the copy. Only a cell that is no longer the call's home answers from the record alone.

**Cost.** A repeated stop needs the cell's lease.

**Test.** `CellTakeoverTest.ConfirmsNoStopOrDialThatATakeoverUndoes`.
