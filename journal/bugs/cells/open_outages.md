# CELL-3, HOST-3, CELL-31 and CELL-14 stay open

They were examined by reasoning, and no fix was built. None loses data or gives a wrong answer.

| ID | Effect | Why it stays |
|---|---|---|
| CELL-3 | No regional ID starts for 3 s after a cell's loss. | Until the fence, the silent cell may have that call and serve it, so a start could be a second home. Holding the request instead of refusing it would start the call no sooner. |
| HOST-3 | A participant is in no call while its destination's cell is down. | Its join may have been committed there. A return could leave it in two calls, and would undo a move that has answered 200. It is in the state of that call's other participants, and [is told so](../clients/use_4_outcomes_of_moderation.md). |
| CELL-31 | Moderation takes up to 3.5 s just after a node's failure. | The new controller must outwait the leases that the failed one may have granted. It could skip that for a call without remote edges only if each first grant were committed, and a participant could then not resume in another cell without etcd. |
| CELL-14 | A cluster with a call named for another region cannot become the first cell. | That ID's lookups ask only its region, so that they work in a partition. If the cell joined anyway, the call would be unreachable, and could get a second home without its removals. A fix needs a list of such IDs in the cell table. The cell joins once the call has expired. |
