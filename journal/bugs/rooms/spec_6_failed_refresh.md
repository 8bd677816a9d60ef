# SPEC-6: one failed session refresh ended a call

Found by a model tester: after one 503, the next refresh was due at the expiry.

**Cause.** One time stood both for "the room has responded" and for "the session was extended".

**Fix.** Only a 2xx restarts the session timer. A failed refresh is repeated with a back-off and `Retry-After`, but after at most half of the time until the room may hang up. A room that refuses every refresh and stays is kept, as before.

**Test.** `SipFailedRefreshTest`, which failed without the fix, and `tests/sip/dial_through_trunk.test.js`.

**Cost.** A few more re-INVITEs for a room that refuses them all.
