# DATA-1: a repeated server message was delivered twice after a resume

Found by a model tester. The recipient had resumed on a node that was new to the call between the two requests.

**Cause.** Only each edge's memory had the keys, and a repetition got a new sequence number.

**Fix.** The controller remembers the last 1,000 keys too. If both the controller and the recipient's edge are new, no node knows the key, so `data` has a `message_id`, by which the SDK drops the repetition.

**Rejected.** Committing the keys would cost an etcd write per caption, and data messages must work without etcd.

**Tests.** `ServerDataTest.DeliversARepetitionOnceAcrossAResume`, the one after it, and "drops a server message whose ID it has received" in `sdk_session.test.js`.

**Cost.** Up to 8 KB per call. A client without the SDK must compare `message_id` itself.
