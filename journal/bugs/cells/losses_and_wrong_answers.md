# Losses and wrong answers of cells

| Bug | Cause | Fix |
|---|---|---|
| Regional seed 5176: a recording had blank video and no marker | The only camera's region was cut off before its first frame. A frozen tile needs a frame, and no revocation crosses a partition. | The compositor probes a remote camera until its first frame. While all tiles are unreachable, the recording has a gap. Pausing for any tile without a frame was rejected: a camera that sends nothing is no loss. |
| CELL-22: two homes after the restore of one cell | A head was claimed only at its creation, and a backup brings it back without that. | A head of an earlier generation is claimed again, or deleted. The ordinary claim would have deleted the calls of a draining cell, which gets `wrong_home` for its own. The backup's cell table is old too, so the claim first compares the loss count with the directory's. |
| CELL-32: rooms that dialled again were not recorded | A rejoin had 10 s from the last saved frame, and the outage used them up. A browser resumes for 125 s, which a room cannot. | After its node's failure, a room's next call has those 125 s. A room that was lost by itself still has 10 s. |
| CELL-34: speech out of order | The reader took the connection with the first packet in time for the earlier one. From a distant edge, the first packet of a turn can follow the next edge's. This was inferred from the reader, and no packets were dumped. | Connections of one participant are ordered by generation. |
| CELL-35: a resume got `conflict` | The client made a handover to the node that it was on. That replaced its connection by a pending one, so the controller saw a handover of an unlisted participant. | Such a handover is reported as the connection at once. The load generator made it because a late token of its previous session named the previous region, which the SDK ignores. |
| Speech of an edge that failed just before a recording's start had no marker (found by a model tester) | An edge without a reported ledger counted as silent, unless its last report was 3 s old. It had not known of the recording. | It counts as silent only after a report 500 ms after the start and after its microphone's announcement. |
| Without etcd, a speaker left, and its edge and the controller failed: no marker (the same) | The state that a successor adopts named only nodes with a microphone. | It also names the uncommitted ledgers of other nodes. Naming all would publish the state twice per ledger. |
| Speech between a start and the edge's notice of it was lost (the same) | The edge kept nothing while the call was not recorded. | It keeps its selected packets for 2 s, and saves them only for a recording that is that new. |

Seed 10661 no longer showed CELL-35, and seed 10982 nothing, since histories change with the product. Their workloads with 200 and 40 other seeds did: 4 runs had CELL-35, and 9 CELL-34.
With the fixes, 14 of those 200 runs fail instead of 75: the needless second handovers also froze video.
The only refusal with a misleading cause in the second was "this node is cut off" during CELL-20, in 3 runs.

## Regional seeds

Seeds 20001 to 20300, which were also used to find two of these bugs:

| Kind | Before | After |
|---|---|---|
| Recording or its timeline | 2 (20085, 20185) | 0 |
| Order of webhook events | 1 (20197) | 0 |
| CELL-20 | 1 | 1 |
| Only lateness or live quality | 8 | 10 |

The total hardly changed, because late resumes dominate it and move with each history. Of about 670 further seeds, run only afterwards, 36 failed. Four of them lack recorded video, all with the trigger of CELL-20 and also before the fixes.
One has the `participant.joined` of CELL-36. The others are late, or were not traced. In seed 20606 a distant node still had the returned cell as a call's home, and the second lookup exceeded the join's time.

**CELL-38**, [fixed later](../webhooks/cell_38_stop_after_restore.md). A restore stops the recordings that the backup lacks in the catalog alone, and only a call's commit can add an event. It needs a command like `ReportUpload`.

## Two loose checks

| Check | Now | What it found |
|---|---|---|
| The calls of a host script skipped the webhook check. | Order, pairs, completeness and reasons are checked by identity. | Nothing, in about 970 regional seeds and 300 of one cell |
| `cell_lost` was accepted after any fault. | It needs a fault that can stop all nodes of a home that has a partner. | Nothing. The first version failed 4 of 300 seeds, because the samples name no home for a call without participants. |

Seed 20085 was the load generator's error: it clipped a continuation's gap to a negative length.
