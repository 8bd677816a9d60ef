# CORE-36: a late takeover extends a lost meeting

**Partly fixed.** Found by a model tester: after the node with the controller and all participants crashed, a newcomer who joined 12 to 20 s later was recorded.

**Cause.** `RecordingSupervisor::ReadLastActivityTime` dated the meeting's end by the last segment and by its own takeover. A composite on another node saves frozen tiles for 10 s, so a second or
late takeover moved that time forward by up to 10 s.

**Fix.** A writer knows when its composite last had input or a request of its controller. It answers `recording.query_activity` with that time, and stores it in the ledger that it closes. The meeting
ends no later than that.

**Rejected.** Always subtracting 10 s would suspend the recording of participants who reload after a crash of the writer. Input alone would date the end of a muted meeting too early.

**Cost.** One appended field per ledger. A takeover to which nobody resumes makes one or two more reads of etcd and one request, which waits up to 2 s for a writer that hangs.

**Tests.** `LostMeetingTest.SecondTakeoverDoesNotExtendIt` and `MetadataOutageDoesNotExtendIt`, which failed without the fix. So did the tester's two cases, which hold now.

**Open.** If the writer also fails after it has saved frozen tiles, the estimate still applies. The time would have to be saved with each segment, whose index entry has no free byte.
Expected failure: `LostMeetingTest.CrashOfTheWriterDoesNotExtendIt`.
