# OPEN-66: a crash left a callee in a silent call, or a room presenting to nobody

Found by a model tester who read the manual, and reproduced by the tests below.

**Cause.** A CANCEL has no effect on an INVITE that was answered. A grant is sent before it is replicated.

**Fix.** The committed cancellation has the early dialog, and the other node sends a BYE after its CANCEL. A successor that gets slides without a grant revokes the next request ID, once.

**Test.** `SipAnswerFaultTest`, which now requires the BYE after a crash too, and `SipPresentationTest.RevokesAGrantThatTheFailedNodeDidNotReplicate`. Both failed without the fix.

**Cost.** One appended field in the cancellation. A callee that answers without a committed provisional response still waits 32 s.

**A BYE after the ACK.** A model that reviewed the changed tests asked that they require one. They then failed: the resumed node's BYE had the CSeq of the other node's earlier BYE, so a callee that had refused that one absorbed it.
It now skips a range of numbers. `SipDialTest.RoomThatAnswersWhileTheDiallingNodeIsPausedGetsABye` and `SipAnswerFaultTest` show it.
