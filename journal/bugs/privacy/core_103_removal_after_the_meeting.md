# CORE-103: a minute after a meeting, a removal no longer covered the tokens and PINs that were used

Found by a model tester, in plain use. A removed telephone returned at once with its PIN, from another address. A token of seven days returned after the removal's 24 hours.

**Cause.** Only the call's head knows what has joined, and it was deleted 60 s after its last change.

**Fix, for PINs.** A join with a PIN keeps the head until that PIN expires, for at most 24 hours.

**Still open, for tokens, and for a PIN's removal on a later day.**

| Option | Why not |
|---|---|
| Keep each head until its last token expires | Each finished call then stays in etcd and in its home cell for as long as a token lasts, and the manual promises a release after about two minutes |
| A separate key for the credentials | The call's next home is another etcd, so it would need the directory and a recovery rule of its own |
| Refuse each token that was issued before the removal | Tokens have no longest lifetime, so the removal could never expire |

A `ttl_s` above the lifetime of all tokens avoids it.

**Tests.** `SipEntryTest.RemovalOfACallerWhoHasHungUpRefusesEachUsedPinAndNoNewOne`, and the expected failure `SipEntryTest.KnownIssueRemovalAfterTheMeetingOutlastsAUsedToken`.
