# SDK-1: a cancelled or abandoned join replaced the live connection

Found by a model tester. The application's only Room ended with `conflict`.

**Cause.** The SDK sent `join` after `disconnect`, and remembered abandoned joins only in a failover.

**Fix.** No join is sent after `disconnect`, and a page's next join waits for a cancelled one in flight.
The first `conflict` within 10 s of an abandoned join leads to a new join, because a replacement ends the resume token.

**Test.** `tests/browser/sdk_session.test.js`: "sends no join after disconnect" and "joins anew when its abandoned join replaces it".

**Cost.** Within those 10 s, a join of the same identity from elsewhere is replaced once. A join that a node carries out later still ends the session.
