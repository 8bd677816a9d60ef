# LINK-5: a 200 whose body did not end was no acknowledgement

Found by a model tester, with Python's `http.server` and no `Content-Length`.

**Cause.** Any error of libcurl counted before the status.

**Fix.** The final status decides. The body gets 100 ms, which keeps the connection reusable. A longer wait would block a receiver that serves one connection at a time.

**Test.** `OutgoingConnectionTest.AWebhooksStatusCountsAlthoughItsBodyDoesNotEnd`
