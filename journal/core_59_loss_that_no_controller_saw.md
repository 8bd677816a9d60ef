# CORE-59, CORE-60: a loss that no controller saw

Found by a model tester. The controller was down and not revoked, and a participant of another node lost its connection. A start before the loss then recorded the next meeting (CORE-59). A recording
stopped although someone had joined before the loss, and a stay within the outage had no webhook (CORE-60).

**Cause.** The edge erased a lost participant after 5 s, whether or not a controller had answered. The successor dated its presence by the last answered report.

**Fix.** The edge repeats such losses, with their times, until a controller answers. `MeetingTracker` applies the stays of a report in the order of their meetings, and ends the meeting after the last
grace period, not at the takeover. So a later start or newcomer belongs to the next meeting. A stay that no report had gets its `joined` at the takeover, and its `left` 20 s later.

**Rejected.** As a `Departure`, a loss would end the stay at once under a controller of 0.2.0. A note from every edge without a controller would let a node that was paused use up a waiting recording.

**Limits.** The losses are only in the edge's memory, at most 1,000 per call, and a successor of 0.2.0 ignores them. A crash of that edge in the same outage loses them, and its leaves too.
No fix was built: each edge would have to copy its unanswered reports to other nodes. `UnreportedStayTest.StayOutlastsCrashOfItsEdge` is expected to fail.

**Open.** The `health` of a recording that starts in this outage stays `ok` until a controller runs. It has no writer whose failure would show, and `HealthProbe` ignores a failed query of the controller.
No fix was attempted. Only the edges know whether the call has participants, so `not_saving` for each failed query would also flag the waiting recordings of empty calls.

**Cost.** One appended field of `EdgeReport`.

**Tests.** `UnreportedLossTest`, and the expected failure `KnownIssueTest.RecordingThatStartsWithoutAControllerIsReportedAsNotSaving`.
