# CONN-4: a removed room returned with its PIN after 24 hours

Found by a model tester, with a short PIN of seven days.

**Cause.** A removal outlasts `ttl_s` until its credentials expire, and the credentials of a PIN had no expiry time.

**Fix.** They have `pin_expiry_time`. It is a field of its own, because `expiry_time` of the call's head also prolongs a lock and the removal of any absent identity, and a PIN can last for years.

**Test.** `ApplyCommandTest.RemovalLastsUntilItsPinExpires`.
