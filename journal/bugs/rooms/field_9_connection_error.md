# FIELD-9: a dial hid its connection error for 32 s

Found by a model tester, with a closed port and with a certificate that lacks the IP address.

**Cause.** The transport reported only that a connection had closed, and the transaction reconnected until its timeout.

**Fix.** The report has the error of a connection that did not open, and a dial fails with it at once. It also fails when the peer closes a third connection without a response. The requests of a dialog still reconnect.

**Test.** `OutgoingInviteTest.ReportsWhyItsConnectionCannotOpen` and `ReportsAPeerThatClosesEachConnection`. Both failed without the fix.

**Cost.** A dial during the restart of a TCP proxy fails instead of waiting.
