# REGION-17: after a late takeover, the next meeting was recorded

Found by a model tester. A stranger who joined 46 s after the loss was recorded.

**Cause.** The loss was dated 4.75 s before the takeover, however late that was.

**Fix.** The partner stores the last renewal of the lease that it saw. Without one, the call's last join, leave or recording start dates the loss.

**Cost.** The cell table has one more field. If the partner's watcher has restarted, the gap `cell_lost` starts too early, and only a resume continues the meeting.

**Test.** `CellTakeoverTest.LateTakeoverRecordsNoLaterMeeting`.
