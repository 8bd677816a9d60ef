# REGION-4: a preview said that a recorded call was empty and not recorded

Found by a model tester, for up to 30 s after a lost cell had returned.

**Cause.** The node had cached the former home, which reported its lack of the call as the call's state. So did a partner before its takeover of the call, and a cell with the head of a backup.
A moderator's move read its destination's removals in the same way.

**Fix.** These reads now pass `CheckHome`, like the API's. After `wrong_home` the node looks the home up again.

**Test.** `FormerHomeTest.PreviewWithACachedHomeReportsTheRecording`.

**Cost.** In a deployment, such a read takes one more transaction. A home of 0.3.0 still answers as before.
