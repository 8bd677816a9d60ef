# ZONE-2: the restore of a lost cell extended its recordings over the whole outage

Found by a model tester. The webhook had reported `cell_lost` at the takeover. The recording had `catalog_restored`, and ended at the restore.

**Cause.** The rebuild stopped each active recording at the restore, before the cell could discard its calls.

**Fix.** If the cell table has the cell as lost, the rebuild stops them at the takeover, with `cell_lost`. That includes those that the backup lacks.
The request first waits until its copy of the table shows the restore as published, since the copy is that of the backup until then.

**Rejected.** Correcting the stop when the cell discards its calls: that misses the recordings after the backup, and an upload can come first.

**Test.** `CellRestoreRequestTest.RecordingsOfALostCellStopAtTheTakeover`.

**Limit.** A cell that is restored while the directory is down does not know of its loss.
