# Shortening the takeover of a lost cell

## Problem

Video resumed 4.4 to 5.9 s after a cell's loss, against 3 s after any other failover (OPEN-54).

## Where the time goes

`tests/faults/regions/cell_loss.toml` in the simulator. The cell's region has the directory's leader. Times are from the loss, in ms, and the phases are those of the seed 1.

| Phase | Before | Now | What it waits for |
|---|---|---|---|
| The clients are connected to other cells | 720 to 920 | The same | Their standbys in the lost cell. This is not on the critical path. |
| The partner has declared the loss | 4,056 | 1,979 | The fence, counted from the last write of the lease key, and two transactions of the directory |
| The recording's composite is placed | 4,094 | 2,016 | The table's copy, the claim and the inheritance |
| The edges have the call's state | 4,225 to 4,264 | 2,148 to 2,267 | Their reports, from both regions |
| The first video resumes | 4,520 | 2,635 | A keyframe |
| The last | 5,134 | 3,013 | A phone's keyframe, on two links of 300 kbps and between regions |

| The longest resume of 30 seeds, ms | Least | Median | Greatest | Over 3 s |
|---|---|---|---|---|
| Before | 4,340 | 4,685 | 5,212 | 30 |
| With the shorter lease | 2,237 | 2,893 | 3,766 | 11 |
| And without the wait for a revoked relay parent | 2,237 | 2,875 | 3,551 | 7, of which 6 are within 63 ms |

Three runs as real processes, on six CPUs of a saturated machine, gave 2,910, 3,710 and 2,918 ms. They did not alternate with the earlier build, which had 4,540 to 5,916 ms. The call in the other region was served in full.
One run missed two speech packets between the regions, 22 s after the loss, on the link that loses 0.1%. So did 3 of the 30 seeds, and 1 of 30 before.

| Other runs, one each, ms | Before | Now |
|---|---|---|
| `global_cell_loss.toml --scale 0.004`, p50 / p99 / longest | 4,952 / 5,669 | 2,617 / 3,269 / 3,901 |
| A cell 140 ms from the directory's leader, longest | 5,695 | 3,835 |
| Chromium to Firefox, between two pictures | 4,334 | 2,294 |

**No false takeover.** Two simulated cells of 200 nodes with 180,000 clients, 160 ms from the other regions, lost one zone each and got it back. Their etcd peaked at 115%. A probe saw no lease with under 0.7 s left,
and no cell was fenced. The copies' timeout ended the terms. 300 seeds of `RandomTakeoverTest` pass, and 5 of 120 random regional seeds fail, as many as before.

## The lease

| Part | Before, ms | Now, ms | How |
|---|---|---|---|
| Until the next renewal | 500 | 200 | |
| Failures before a release | 1,000 | About 700 | Attempts overlap: the next monitor is asked after 100 ms, and a late grant counts. |
| The release, 300 ms from the directory | 1,200 | 600 | The table is read at the first failure. A failed swap returns the new table. |
| Slack | 800 | Up to 400 | |
| The grant window | 500 | 0 | A grant names the age of its write, and the node counts from that write. |
| Clock rate errors | 250 | 100 | 5% of the lease |
| **The fence** | **4,250** | **2,000** | |

The rule of `models/takeover.pml` is unchanged: the fence follows the end of every lease that rests on the observed revision.

**Nodes of 0.3.0** hold their lease for 3.5 s, so a short fence would make two owners during an upgrade. A monitor records their grants under a second key, and the fence waits 4.25 s after a change of that key.
One key with two values is not enough: the partner polls it, and a short grant would hide a long one. Old monitors are recognised by their empty value, which has that flaw, so the monitors must be upgraded first.

## What went wrong

With the short fence, 6 of 30 seeds took 3.5 to 3.8 s. I suspected the senders' limit on keyframe requests, and then the brief interruption of remote edges. It was the relay: an origin in another region still had a node of the lost cell as its
child for that region, and redirected the partner's node to it, which waited 0.8 s. After 4.25 s that child had always expired. A node now returns to the origin at once if it knows that its new parent is revoked.

## What it costs

- A cell whose nodes all stall, or are cut off from both the partner and the directory, is taken over after 2 s instead of 4.25 s.
- If the partner fails while the directory stalls, the cell stops after 1.9 s instead of 3.5 s (CELL-20).
- An outage of the partner's etcd ends a term after about 0.8 s instead of 1 to 2 s.
- Each node renews five times a second instead of twice. The partner's etcd has up to 8 writes and 10 reads per second for it, instead of 4 and 5.

## What stands in the way

- **The lease must outlast a release**, or the partner's failure stops a healthy cell. That is 0.9 s to tell its failure from an election, and up to 0.6 s for the directory. A lease of 1 s would need a directory in each region.
- **The directory's distance counts again after the fence**: the declaration takes two transactions, the table's copy one, and each call's claim at least one. 140 ms from its leader, the resume takes about 1 s more.
- **A phone's keyframe** takes 0.5 to 0.8 s from the call's state to the viewer. Edges could subscribe before the takeover only if they trusted a state that no home has confirmed.
- In the first 2.25 s after a cell has become `protected`, the fence still takes up to 4.25 s.

The expected failure is `CellLossTest.KnownIssueVideoResumesWithin3SecondsFarFromTheDirectory`. The tests are `CellLeaseTest` and `RouteRepairTest.DoesNotWaitForARevokedNodeToWhichItIsRedirected`.
