# MEETING-2: a guest who was admitted after a meeting's loss could enter its recording or stream

Found by reading. A join waits for the controller's answer, but an admission travels in the settings, and edges apply those at once.

**Fix.** An admission that would end a stream is refused until the controller has stopped that stream and its writer has disconnected. The request's node repeats it. The settings name the recording's exclusion, and an edge keeps a guest waiting while its state is older.

**Cost.** Such an admission takes one more commit. An edge that is cut off from the controller admits the guest only once it hears from one.

**Tests.** `SeparatedWriterTest.HasDisconnectedWhenAGuestOfTheNextMeetingIsAdmitted`, `MeetingRulesTest.EdgeThatIsCutOffFromTheControllerAdmitsNobodyIntoThePreviousRecording`. The first three versions of the second passed without the fix: the nodes route around a broken link, and the leak ends before the request does.

**Open.** After a takeover that an outage has delayed, the lost identity continues the stream for 10 s: `MeetingRulesTest.KnownIssueJoinAfterALateTakeoverEndsTheStream`. The successor does not know when its predecessor failed, and a stream saves nothing that would tell. Counting from the last commit would end the stream at each reload after an ordinary failover.
