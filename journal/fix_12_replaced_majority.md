# FIX-12: replacements of a failed majority revoke nobody

Found by a model tester. Two of three nodes died and three with new IDs started. The dead ones were never revoked, so their calls had no controller.

**Cause.** LEAK-15's fix keeps a silent majority's last declaration for ever, since it may hold its leases behind a partition.

**Open.** The monitors cannot tell the two cases apart, and a timeout would bring back the leak, which is worse. So the fix stays, and the manual has the operator's step.

**Test.** `OutageLeaseTest.KnownIssueReplacementsOfFailedMajorityRevokeNobody` is expected to fail.
