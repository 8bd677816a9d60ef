# REGION-19, CELL-21, OPEN-37: the events of a former home arrived after later ones

REGION-19 was found by a model tester, CELL-21 in simulation, and OPEN-37 by reading. All three are reproduced by `CellEventOrderTest`.

| ID | Cause | Fix |
|---|---|---|
| REGION-19 | `call.recovered` was exempt from the copy. | It is an event like any other. |
| CELL-21 | The copy keeps 64 entries, and the partner did not know of earlier ones. | The head says so. The partner then delivers the call's events only after the lost cell has delivered its own, or is retired, for at most 23 hours. |
| OPEN-37 | A head stayed while its events were in etcd, but not while they were in a page. | It also stays while a page of its shard names its tenant. |

[one rule for copies](../../decisions/one_rule_for_copies.md) has the options and costs. The other half of OPEN-37, clocks that differ by over 60 s, is outside the documented limit. Events from before a cell's region had a second cell are not in the copy, and can still arrive late.
