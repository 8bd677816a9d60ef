# A log of recent data messages

**Problem.** A message that got `done` or 200 missed a recipient who was between two connections, and an edge that a failing controller had not reached ([OPEN-13](../bugs/calls/open_13_data_during_reconnect.md)).

**Design.** The controller and each edge keep the last 30 s, up to 512 KiB. Each connection has an index into its edge's log. That one rule serves live messages, resumes, switches, handovers and a lapse of the lease,
and replaces two queues. An edge that is not tracked by its controller discards live messages and puts its log into its report. The controller merges that, and answers with its own.
A new controller publishes nothing until all edges have reported, so merged messages keep their order.

A recipient must have had the right when the message was sent:

| Option | Outcome |
|---|---|
| Trust the position that the client reports | Rejected on paper. A client could read what was said while it waited. `last_data` only saves repetitions. |
| Each message lists its recipients | Rejected on paper. That is 16 KB per message and edge in a call of 2,000, and a new controller's roster lacks the participants of a failed edge. |
| Replay nothing from before the last change of the settings | Rejected on paper. Any mute would lose messages. |
| **Each log keeps the settings that decide access, and each message the highest session number** | Built. The settings travel only when logs are exchanged. |

A fetch from the controller at each resume was rejected too: a standby is admitted without the controller, which often fails with the edge.

**Cost.** Up to 512 KiB per call and node, and as much in an edge's first report to a new controller. A call without recent messages pays two bytes or so per first report. A client that sends no `last_data` gets up to 30 s of
repetitions at each resume. None of this was measured under load. Fields are only appended. A controller of 0.3.0 sends no log and no session number, so its calls behave as before.

**Not done.** `done` does not wait for a second node, which a call on one node without standbys does not have.
