# CELL-20: a cell stops its calls and recordings while it reaches neither its partner nor the directory (partly fixed)

Found by the simulator. The recordings get a marked gap, so this loses data.

## Fixed: a cell without control hosts

Only its own monitors connected a node to the directory. So a cell stopped when it had lost its control hosts and its partner then failed, at any later time. So did both cells of a region that lost all control hosts, although the directory was up.
A node whose monitors are all silent for 100 ms now reads the cell table through one monitor of each other cell, and writes it through the first that has answered.

**Tests.** `CellLinksTest.CellWithoutControlHostsOutlastsItsPartner` and `CellsKeepTheirLeasesWhenAllControlHostsOfTheirRegionFail`. [AFTER-5](after_5_silent_directory_member.md) was another needless stop.

**Cost.** Each transaction of the cell table takes one more round trip within the cell. Far from every other cell, the release can outlast the lease, which then lapses briefly.

## Open: the partner and the directory are really down

Take two histories. In the first, the partner and the directory fail at the time T. In the second, the cell is cut off from both at T. The cell receives the same packets in both, so it does the same.
In the second the partner takes over at T + 2 s, and a host's removal is confirmed there, so the cell must have stopped. It therefore stops in the first too. Only giving up the takeover, or the single home, avoids that.

These designs were reasoned, and not built:

| Design | Why not |
|---|---|
| Keep only the recording running | It needs the media, so the cell would record people whom the new home has removed, and go on after a confirmed stop. |
| Let any third cell grant the lease | Each fence would need the consent of all cells, so a second failure anywhere would block the takeover. A deployment of two cells gains nothing. |
| A longer lease, which outlasts an election of the directory | Each takeover gets as much slower. See [the fence's time](../../decisions/cell_fence_time.md). |

### A fix that is left to try

The proof does not cover a partner whose etcd is down while its monitors answer. Three of nine traced regional seeds were of that kind. Three monitors could then grant the lease without their etcd:

- A monitor votes only if it has written the lease key since its start, and since its last consent to a fence.
- A fence needs the consent of three monitors that have run, and have not voted, for 2 s. It stays conditional on the lease key's revision from before those consents.

It was neither modelled nor built. A partner's node of 0.3.0 fences without asking, so the monitors must also know that none is left, which needs a new field in the nodes' records. Each takeover would depend on three of the partner's monitors.

The expected failure is `CellTakeoverTest.KnownIssueACellOutlastsItsPartnerAndTheDirectoryAtOnce`.
