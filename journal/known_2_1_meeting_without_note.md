# 2.1: a meeting that no surviving node knows of (open)

Known from the project's own notes. The recording still waits, and records the next meeting.

**Cause.** Participants are admitted before the binding is in etcd, so that calls start during an outage.

**Fix.** Partial. A controller that has read the waiting record sends its note before the admission. Open: a controller that has not read it and crashes within 0.1 s, and the failure of all five holders. Closing these means refusing first joins without etcd, which was not tried.

**Test.** `RecordedMeetingTest.MeetingCountsIfItsOnlyNodeCrashesRightAfterAdmission`; expected failure: `MeetingCountsAfterLossOfAllItsNotes`.

**Cost.** The first join of each waiting recording writes a note on five nodes.
