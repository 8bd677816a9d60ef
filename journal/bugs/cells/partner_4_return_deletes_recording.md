# PARTNER-4: a returning cell deleted a recording with saved segments

Found by a model tester. A cell on votes answered a start with 503, recorded for 15 s, and served the segments. After a takeover and its return, the recording answered 404.

**Cause.** The [fix for undone commits](undone_recording_change.md) deleted each recording whose start the copy lacked, assuming that nobody knew of it. Reads and the writer do not wait for the copy, and votes removed the limit of 2 s.

**Fix.** The deletion is removed: nothing is deleted because of a takeover. The recording stops with `cell_lost`. Deleting only empty recordings was rejected, since the record does not show the saved segments of an open ledger.

**Test.** `UndoneCommitTest.StartKeepsItsRecording` replaces `StartLeavesNoRecording`.

**Cost.** Such a recording has no webhook events again (PARTNER-4b), which the simulator's checker reports.
