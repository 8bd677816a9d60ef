# USE-4, USE-5, USE-7, HOST-3: a moderator or a moved participant was not told what had happened

Found by model testers.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| USE-4 | A move to an ended breakout resolved, and moved nobody. | Only the follower learnt of the refusal. | A moderator's move reads its destinations first, and gets `conflict`. |
| USE-5 | `endCall()` always rejected. | The eviction closed the connection before the answer. | The eviction waits for the answers to the moderator's requests. The SDK also takes `call_ended` as success. |
| USE-7 | The page could not call a room again. | A hang-up is a removal, and the page had no readmission. | The refusal has the cause `removed` and names the identity. The page readmits and dials again. |
| HOST-3 | A participant whose destination's cell had failed heard nothing for 60 s. | The follower retried silently. | The client is `interrupted` after 3 s, like those who are in that call. |

For HOST-3, a return to the first call was rejected: a timeout would then undo a move that has answered 200.

Tests: `BreakoutsTest.ModeratorLearnsThatTheDestinationWouldRefuse` and `ModeratorWhoEndsTheCallGetsTheAnswerBeforeItsEviction`, `tests/browser/breakouts.test.js`, `tests/sip/dial_out.test.js`, and
`RegionalHostControlsTest.ParticipantLearnsThatTheCellOfItsDestinationHasFailed`. Cost: one read per destination of a moderator's move.
