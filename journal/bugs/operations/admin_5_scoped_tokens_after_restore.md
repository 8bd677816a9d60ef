# ADMIN-5: after a restore, a scoped key's tokens without `iat` were refused permanently

Found by a model tester, on real processes.

**Cause.** The cutoff listed only the fingerprints of `token_key`, so no scoped key could prove to be newer.

**Fix.** It lists the scoped keys too. A new key works, and the refusal names the key to replace. The old key's tokens without `iat` stay refused, although the tester expected a rotation of `token_key` to admit them. See [the decision](../../decisions/restore_cutoff.md).

**Test.** `ScopedKeyTest.KeyFromAfterTheCutoffNeedsNoIssueTime`.
