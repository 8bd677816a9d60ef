# READ-8: a client that got another's released address lost its uplink

Found by a model tester. A test had failed in 4 of 862 runs for this cause, and had been changed to avoid it (CHECK-2).

**Cause.** Each media thread has its own table of addresses. When a connection on another thread validated an address, the first thread kept its route, and
gave the datagrams that reached its socket to the earlier connection.

**Fix.** The thread that takes an address in the shared directory tells the previous one to remove its route.

**Test.** `ThreadedTransportTest.FollowsClientsThatTakeTheAddressesThatOthersHaveReleased` hands 15 addresses over on purpose. The workaround in the fixture is gone.

**Cost.** None.
