# A start or stop that a takeover had undone stayed in the lost cell's catalog

Found by the simulator's checker, in 3 of 30 runs of one workload of CELL-36. After its return, the lost cell listed a recording that had no webhook event, or a stop whose reason differed from its event's `cell_lost`.

**Cause.** A commit writes the recording's record together with the call. If the partner never gets that commit, the takeover undoes only the call's half.

**Fix.** The takeover stores the sequence that it has inherited, until the lost cell has returned. That cell deletes the recordings that later commits have started, and gives `cell_lost` to those that they have stopped. No request or event has confirmed those commits.

| Option | Why not |
|---|---|
| Report such a recording through the new home | Its `recording.started` would arrive hours late, perhaps during the call's next recording. |
| Infer the undone commits from the partner's `continues` | A user can delete the continuation, and a confirmed recording would then be deleted. |
| Copy before the local commit | The partner would then report recordings that the lost cell lacks. |

**Tests.** `UndoneCommitTest`.

**Cost.** One key per call that is taken over, in a cell with webhooks. A lost cell with a held start or stop returns only once its partner answers. Without webhooks the record stays as it was committed, which contradicts nothing that anybody was told.

**Later.** The deletion lost saved data, and [was removed](partner_4_return_deletes_recording.md).
