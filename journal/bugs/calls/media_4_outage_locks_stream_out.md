# MEDIA-4: a network outage of 8 s stopped a stream to nginx for over 75 s

Found by a model tester. A regression of GATE-7's fix.

**Cause.** `TCP_USER_TIMEOUT` discards a connection without an RST. nginx kept the old publisher, and refused each successor.

**Fix.** The socket polls `tcpi_bytes_acked` every 250 ms, and resets the connection itself after 10 s without progress.

**Rejected.** A kernel timeout of 30 s would bring GATE-7 back.

**Test.** `OutgoingConnectionTest.ClosesAStalledConnectionWhoseDataFitsTheKernelsQueue` now also expects the RST.

**What remains, from reading.** An outage of over 10 s drops the RST too, with the effect of OPEN-46. Since GATE-7's fix, that also applies at a low bitrate.
