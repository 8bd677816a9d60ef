# WEB-1: an abandoned request undid a later change

Found by a model tester. A stalled proxy delivered an unmute, a readmission, an unlock and a creation after the server package had repeated them elsewhere, and after a later mute, removal, lock and end.

- Cause: a request had neither an age nor an identity before it reached a node.
- Fix: the package sends `Ronde-Request-Time` and `Ronde-Request-Id`. A node refuses an attempt that is over 4 s old. A younger one has the command ID of its repeat, which the call recognizes for 10 s.
  The refusal has the time of the node, so a backend with a wrong clock loses one round trip.
- Rejected: dropping a request whose connection is closed. A client may close its half, and a proxy may keep the connection open.
- Tests: `HttpServerTest.DoesNotRunARequestThatWasSentLongAgo`, `CommittedSessionTest.RepeatOfARequestWithAnIdUndoesNoLaterChange`.
- Cost: two optional headers. A client that sends neither, such as the CLI, is not protected. The CLI does not repeat a request that it has sent.
