# One rule for a call's copy

## Problem

Three lists decided what reached the partner cell: which head fields were worth a copy, which commands waited for it, and which events were kept in it.
Each omission was a bug (READ-11, READ-12, REGION-2, REGION-19), and each had been fixed by extending a list. A join was confirmed after 100 ms without its copy (CELL-37).
A copy of over 52 keys took several transactions under the old head (OPEN-33, LEAD-7), and its duration counted as the partner's silence (LEAD-4).

## Decision

Each commit is copied, each answer waits for the copy or the end of the term, and one transaction updates a copy. `Request::needs_copy`, `WaitBriefly`, `copied_numbers` and the exception for `call.recovered` are deleted.

## Options that were not built

| Problem | Option | Why not |
|---|---|---|
| Joins | The partner recreates an uncopied session from its resume token | It keeps joins independent of the partner, but is a second source of sessions. The token cannot show a later leave or replacement, and a room's dialog would be lost. |
| Joins | Declare per command type whether it waits | That is the same list, checked by the compiler. |
| Split copies | Recount the head's dials and streams at the takeover | It repairs two counters, and no event. |
| Split copies | A redo log in the copy's head | A new format, quadratic writes, and a partner of 0.3.0 would inherit the head without its keys. |
| Split copies | Commit only after the previous commit's copy | Simplest, but it serializes the two etcd clusters for a burst of joins. The limit of 104 keys lets two full batches overlap. |
| Long backlogs | The copy keeps all undelivered events | Pages exist because etcd cannot hold them. |
| Long backlogs | The partner sends `events.lost`, and the returning cell drops them | It loses events that exist. |

## Wrong guesses

- A commit that only releases held events takes no sequence number, so it seemed to need no copy. It can also move a settings patch to its key, after which the next copied head would have had no patch and old settings. It now takes a number whenever it changes anything else.
- Keeping every head until its events are delivered broke `CellHomesTest.KeepsTheHomeUntilItsEventsAreDelivered`. In a cell without a partner, the claim does that already.

## Costs

- Joins depend on the partner. When it fails, they wait 340 ms and up to two commits of the directory, and a join beyond 850 ms is refused and repeated. Any join or leave can now end a term.
- Commands of a call wait for its first copy in a term: by the code, one read per 500 keys and one write per 127 changed keys.
- `call.recovered` is up to 1 s later, and takes a second local transaction.
- A call with a long backlog gets no events while its lost cell is down.
- Three appended fields, all optional or unstored. No version changes. A node of 0.3.0 ignores `awaited_cell_id`, and delivers at once as before.
- Regional seeds 1 to 120: 5 failed before and 3 after, all for lateness or live quality. Latency was not measured on real processes.
