# FIELD-3: a stream never tried its destination's second address

Found by a model tester, with a broken IPv6 route.

**Cause.** Asio tries the next address only after the kernel's timeout, which exceeds the stream's 10 s.

**Fix.** `AddressDialer` starts an attempt every 250 ms, and alternates the address families (RFC 8305). Addresses of recent connections come last, so a retry also leaves a server that accepts TCP and then fails.

**Tests.** `OutgoingConnectionTest.SkipsAddressesThatDropPacketsOrRefuse`, `StartsEachConnectionAtTheLeastRecentAddress`
