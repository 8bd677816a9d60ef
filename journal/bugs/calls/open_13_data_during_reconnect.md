# OPEN-13: a confirmed data message misses a recipient who reconnects (partly fixed)

Found by a model reading the code.

**Fixed for handovers.** The new node discarded messages until the commit, and the client closes its previous connection before that. So a drain could lose a message without any fault.
The node now keeps the last 100 for a pending handover, and sends them at the commit. Clients already drop repetitions by `sequence`. `ServerDataTest.DeliversAMessageThatIsInFlightAtTheCommitOfAHandover` shows it.

**Failovers stayed open at first.** Two fixes were designed, and neither was built:

| Fix | Objection |
|---|---|
| The controller repeats its recent messages to a resumed participant | A resume is admitted without the controller, so later messages overtake the repetition, and the client drops it. The controller also often fails together with the edge. |
| Each edge repeats its recent messages at a resume | An edge that is new to the call has none. It also needs each participant's rights at the time of each message, or it reveals what was sent while that participant waited. |

## A log on the controller and on each edge

Both are now built together, and replace the list for handovers. [data_log.md](../../decisions/data_log.md) has the options and the costs.

**Tests.** `DataResumeTest`, and `sdk_data_failover.test.js`, in which a node is paused while Chromium sends 20 messages a second. The former expected failure is the first case of `DataResumeTest`.

**Still open.** A message is lost if its controller fails together with every node that has it, as in a call on one node without standbys. It is also lost after 30 s or 512 KiB of later messages.
No notice tells the recipient. `DataResumeTest.KnownIssueDeliversAMessageAfterTheFailureOfAllNodesOfTheCall` shows the first case.
