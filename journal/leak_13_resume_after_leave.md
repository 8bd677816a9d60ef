# LEAK-13: a resume token outlived a leave and a removal

Found by a model tester. The token entered the next meeting, and a removed identity renewed it until the removal expired.

**Cause.** Nothing remembered a leave, and `joined` carried a new token before the admission.

**Fix.** `EndedSessions` holds participants who left or were replaced on the controller and its two successors, in memory, until their tokens expire.
A token's expiry is extended only after the admission.

The record is lost if all three nodes fail together. An edge that already serves the call admits a resume after 300 ms without an answer from the controller,
so that a failover does not wait for it, and closes it when the controller refuses.

**Test.** `ParticipantAccessTest.ResumeTokenEndsWithLeave`, `ResumeTokenEndsWithReplacement`, `LeaveOutlastsMeetingAndRestartOfEachNode` and `RefusedAttemptDoesNotExtendAccess`.

**Cost.** Two messages per leave, and up to 250,000 records per node.

**Still open**, as a model tester found. An old resume token still works after all nodes restart, or if its identity joined again over 5 s after its connection closed.

A test with this ID is expected to fail.
