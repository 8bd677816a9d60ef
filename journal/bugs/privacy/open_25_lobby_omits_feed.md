# OPEN-25: the lobby of an empty call did not show its audio feed

Found by a model tester. It was found by reading.

**Cause.** Only the description of an active call had the feed.

**Fix.** The controller's node answers the read of the stored call, and adds the feed. WHIP and WHEP now have the header `Ronde-Notices` in the 201 and in a `GET` of the session, since HTTP can push nothing (`MeetingRulesTest.WhipClientIsToldOfTheRecordingAndTheStream`).

**Cost.** One more hop for that read.

**Test.** `LobbyTest.PreviewOfAnEmptyCallReportsItsAudioFeed`.
