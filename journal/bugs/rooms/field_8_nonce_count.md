# FIELD-8: a repeated INVITE reused its nonce count

Found by a model tester, with Kamailio and a 422.

**Cause.** The credentials were a header that was copied, and any second challenge counted as a wrong password.

**Fix.** `DigestClient` keeps the challenges of a request and computes each digest anew. A password is wrong only if its first answer to a nonce is challenged. In-dialog requests and a standby's BYE use it too, and it has the `-sess` algorithms and `auth-int`.

**Test.** `OutgoingInviteTest.CountsTheUsesOfEachNonceAndAnswersANewOne`, which failed without the fix, and `tests/sip/dial_through_trunk.test.js`. The tester's script predates the fix of OPEN-26, and stops in its setup. With its trunk in `sip_trunk_addresses`, it failed before and holds now.

**Cost.** None.
