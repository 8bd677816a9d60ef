# MEETING-2: a guest who was admitted after a meeting's loss could enter its recording or stream

Found by reading. A join waits for the controller's answer, but an admission travels in the settings, and edges apply those at once.

**Fix.** An admission that would end a stream is refused until the controller has stopped that stream and its writer has disconnected. The request's node repeats it. The settings name the recording's exclusion, and an edge keeps a guest waiting while its state is older.

**Cost.** Such an admission takes one more commit. An edge that is cut off from the controller admits the guest only once it hears from one.

**Tests.** `SeparatedWriterTest.HasDisconnectedWhenAGuestOfTheNextMeetingIsAdmitted`, `MeetingRulesTest.EdgeThatIsCutOffFromTheControllerAdmitsNobodyIntoThePreviousRecording`. The first three versions of the second passed without the fix: the nodes route around a broken link, and the leak ends before the request does.

**A late takeover.** The lost identity continued the stream for 10 s from a takeover, however long an outage had delayed that. The successor does not know when its predecessor failed, but it knows when it could not reach the monitors or etcd itself.
A takeover within 10 s of such an outage now counts as late, like one by a node that has just started. `Membership::CheckAvailability` was my first guess for that, and shows neither outage. In doubt the stream ends; a resume still continues it. Test: `LateTakeoverTest`.
