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

## Second fix: the head stays for its tokens

The first option was built after all, with two bounds. A removal lasts at least 3 hours, so a head stays only until 3 hours before its last token expires: the default token of one hour costs nothing.
And it stays at most 30 days, the longest `ttl_s`, which the manual asks such an application to set anyway. `GetHeadDeletionTime` derives the time from the stored credentials, so nothing more is written, and the rule of 24 hours for PINs is gone.
A lock or an override that is set after the meeting gains the same.

A further option was rejected on paper: the longest expiry that a tenant has used, kept in one key. One token of ten years would make each later removal last that long, and the next home may be another cell.

**Cost.** A finished call with a long token keeps its head and its home. A draining cell deletes such heads, since it could otherwise not be retired. Six tests of a home's release now use tokens of one hour.

**Open.** A removal over 30 days after the last meeting, or after a drain of the cell, still lasts only `ttl_s`. Without that bound, tokens of a year would fill etcd with single-use call IDs.

**Tests.** `CredentialRevocationTest.RemovalDaysAfterTheMeetingOutlastsAUsedToken`, `CellHomesTest.KeepsTheHomeForALongTokenUntilItsCellDrains`. `CredentialRevocationTest.KnownIssueRemovalAMonthAfterTheMeetingOutlastsAUsedToken` replaces the expected failure above.
