# HOSTING-1, 4, 6 and 7: gaps in the first version of the breakout updates

Found by a model tester who read [that change](../../decisions/breakout_updates.md), in plain use.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| HOSTING-1 | A breakout's prepared moderator returned as a host, kept its grant after a demotion, and removed the host from the main call. | A move carried the breakout's own grants. A change of somebody who had returned reached no breakout. | A visitor leaves those grants behind. A withdrawal reaches each breakout that it has visited. A moderator's restriction is not relayed for somebody who has returned. |
| HOSTING-4 | The removal of a telephone in a breakout refused every PIN. | The main call had no session, and applied the rule for a room that has hung up. | The move keeps a PIN's credentials. |
| HOSTING-6 | A grant got `permission_denied`, and took effect. | The main call refused after the breakout's commit. | Such a grant succeeds, and stays in the breakout. |
| HOSTING-7 | An end and a readmission missed the first round's breakout. | The second move replaced the only record of it. | The main call lists its breakouts, and each move has a 64-bit filter of them. |

A list of breakouts in each move was rejected: the second round of 2,000 participants would have exceeded the settings' limit.

Tests: `BreakoutsTest.PreparedModeratorHasNoPowerInTheMainCall`, `GrantOfAModeratorThatTheMainCallHasDemotedHoldsOnlyInTheBreakout`, `EndAndReadmissionReachTheBreakoutOfAnEarlierRound`, and
`BreakoutCommandsTest.RemovalOfAMovedRoomRefusesOnlyItsOwnPin`. Cost: for 3 hours after a move, a withdrawal takes a commit in each breakout that the identity has visited, and gets 503 while the cell of one is down.
