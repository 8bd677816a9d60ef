# GATE-7: a stream with a low bitrate stayed `live` long after its destination was gone

Found by a model tester.

**Cause.** The 10 s began only once the kernel's queue was full.

**Fix.** The socket has a `TCP_USER_TIMEOUT` of 10 s. [MEDIA-4](media_4_outage_locks_stream_out.md) replaced it.

**Test.** `OutgoingConnectionTest.ClosesAStalledConnectionWhoseDataFitsTheKernelsQueue`

**What remains.** The kernel of a hung server process takes data until its receive buffer is full. Only RTMP's acknowledgements could show that earlier, and not all servers send them.
