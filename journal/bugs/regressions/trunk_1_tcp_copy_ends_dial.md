# TRUNK-1: one lost INVITE datagram ended a ringing dial

Found by a model tester. A regression of the fix of FIELD-6.

**Cause.** The first retransmission went over UDP and TCP at once. Kamailio forwarded both with one branch, and timed one out. The node took that 408 for the final response.

**Fix.** The TCP copy accompanies the second retransmission. The transaction follows the copy that rings, and only acknowledges the other one's failure.

**Tests.** `OutgoingInviteTest.KeepsRingingIfTheProxyTimesTheOtherCopyOut` and `OutlastsACalleeThatTakesTheForwardedTcpCopyForAMergedRequest`.

**Cost.** On a path that drops fragments, a dial rings 1 s later.
