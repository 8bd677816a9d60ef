# FIELD-6: a path without IP fragments lost every dial's INVITE

Found by a model tester.

**Cause.** The INVITE has over 2,100 bytes, and went only over UDP.

**Fix.** The first retransmission of an INVITE over 1,300 bytes also goes over TCP, with the same branch. A response there moves the transaction to TCP. That covers re-INVITEs too. RFC 3261 has TCP first, which was not built: the manual's proxy has no TCP port, and a firewall that drops the SYN would delay every dial that works today.

**Test.** `OutgoingInviteTest.ContinuesOverTcpIfALargeDatagramIsLost` and `OutlastsTheFailureOfItsTcpCopy`. Both failed without the fix.

**Cost.** On such a path, each INVITE takes 0.5 s longer.
