# FIX-74: input buffered during a pause extended a meeting (partly fixed)

Found by a model tester. etcd and the controller's node were paused for 30 s. The only participant left, and a newcomer who joined 24 s later was recorded into the old recording.

**Cause.** The node dated buffered input by the time of processing: the reports of other edges, and the end of its own connections. Either moved the meeting's last presence to the end of the pause.

**Fix.** `PauseDetector` covers the first 250 ms after a pause of over 5 s. In that time the controller refuses reports, which the edges repeat, and an edge dates a lost connection at the start of the pause.

**Rejected.** A wall time in each report would let an edge with a slow clock end a running meeting.

**Open.** A `leave` that was sent to the paused node itself has no time, and still counts from the end of the pause. Dating it at the start was not tried: it would stop the recording of a participant who reloads
near the end. Input that takes over 250 ms to read is also dated too late.

**Cost.** Joins wait at least 250 ms longer after such a pause. In some runs the old recording ends as `participants_lost` after the resume timeout, and reports `not_saving` until then. Probably the newcomer's report precedes the departure there.

**Tests.** `PausedControllerTest`. `BufferedLeaveDoesNotExtendMeeting` is expected to fail.
