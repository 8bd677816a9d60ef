# GATE-13: chunked requests got 429 from 8 per second on

Found by a model tester with Node.js's `http.request`. One of the refused requests was a removal.

**Cause.** A body is paid for before it is read, and a chunked one was charged as the largest possible, 1 MiB.

**Fix.** A chunked body is charged after each read, so the bound on a client's memory holds to within one read buffer.

**Test.** `HttpServerTest.ChargesAChunkedBodyByItsSize`.
