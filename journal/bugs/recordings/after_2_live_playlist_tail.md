# AFTER-2: a live playlist replaced its last entry

Found by a model tester, in the fix of OPEN-11. No release has it.

**Symptom.** The last participant left while speaking. The live playlist listed the last segment, and 10 s later gave it another duration and URI: 1 of 8 calls.

**Cause.** The segment got its tail only with the record's `stop_time`. The automatic stop is committed 10 s after the leave, and is backdated.

**Fix.** The timeline has the tail as soon as the composite's writer has finished, so the playlist's existing rule withholds that segment until the stop or the next segment.

| Option | Objection |
|---|---|
| Read the record's `pending_stop` | A wrong guess: only migrated records have it. |
| Always withhold the last segment | Adds 2 s to each live viewer's latency. |
| List the tail as a gap entry | Shows the gap picture at the end of most recordings. |

**Test.** `SpeechMarginTest.LivePlaylistOfAnEmptyCallWithholdsTheLastSegmentUntilTheStop`.

**Cost.** A live viewer gets such a last segment 10 s later.

**Limit, by reading.** A playlist that is read between the save of the last segment and the commit that closes its ledger can still list it, if the speech is already saved beyond it.
