# FIX-96: a replaced stay is announced after its successor has left (open)

Found by a model tester. While etcd and the controller were down, a participant joined one node, reloaded onto another, and left. Its first stay was announced last, and ended 20 s later with `timeout`.

**Cause.** The two nodes' reports arrive in any order, and the log keeps no identities of ended stays. Before CORE-60's fix the first stay had no events at all, which was worse.

**No fix was built.**

**Expected failure.** `UnreportedStayTest.LostStayEndsBeforeItsSuccessor`.
