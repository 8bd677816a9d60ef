# CELL-20: a cell stops its calls and recordings while it reaches neither its partner nor the directory (partly fixed)

Found by the simulator. The recordings get a marked gap, so this loses data.

## Fixed: a cell without control hosts

Only its own monitors connected a node to the directory. So a cell stopped when it had lost its control hosts and its partner then failed, at any later time. So did both cells of a region that lost all control hosts, although the directory was up.
A node whose monitors are all silent for 100 ms now reads the cell table through one monitor of each other cell, and writes it through the first that has answered.

**Tests.** `CellLinksTest.CellWithoutControlHostsOutlastsItsPartner` and `CellsKeepTheirLeasesWhenAllControlHostsOfTheirRegionFail`. [AFTER-5](after_5_silent_directory_member.md) was another needless stop.

**Cost.** Each transaction of the cell table takes one more round trip within the cell. Far from every other cell, the release can outlast the lease, which then lapses briefly.

## Fixed: the partner's etcd and the directory are down, and its monitors run

Three of nine traced regional seeds were of that kind. Each grant needed a write of the lease key, so the lease ended although the partner could not have fenced. A majority of its monitors now [votes](../../decisions/lease_votes.md) for the lease.

**Tests.** `LeaseVoteTest.*`, and five new variants of `models/takeover.pml`.

**Cost.** A fence takes one more round trip within the partner, and needs three of its monitors that have run for 2 s. Each monitor has one more watch, and writes one key per term.

## Open: the whole partner and the directory are down

Take two histories. In the first, the partner and the directory fail at the time T. In the second, the cell is cut off from both at T. The cell receives the same packets in both, so it does the same.
In the second the partner takes over at T + 2 s, and a host's removal is confirmed there, so the cell must have stopped. It therefore stops in the first too. Only giving up the takeover, or the single home, avoids that.

These designs were reasoned, and not built:

| Design | Why not |
|---|---|
| Keep only the recording running | It needs the media, so the cell would record people whom the new home has removed, and go on after a confirmed stop. |
| Let any third cell grant the lease | Each fence would need the consent of all cells, so a second failure anywhere would block the takeover. A deployment of two cells gains nothing. |
| A longer lease, which outlasts an election of the directory | Each takeover gets as much slower. See [the fence's time](../../decisions/cell_fence_time.md). |

The expected failure is `CellTakeoverTest.KnownIssueACellOutlastsItsPartnerAndTheDirectoryAtOnce`.
