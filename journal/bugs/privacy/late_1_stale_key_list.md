# LATE-1: a restore did not revoke the tokens of a recent scoped key

Found by a model tester who reviewed the fix of ADMIN-5, on real processes. A removed participant's token was admitted after a restore, 4 of 4 times.

**Cause.** The first node that registers after a restore lists the known keys. It had copied that list at its start, so a key that was added while it waited looked later than the restore. That outweighed an `iat` that proved the opposite.

**Fix.** The node lists its keys when it writes the marker. For a scoped key, an `iat` alone decides, which also covers an outdated key file. A rotated `token_key` still outweighs `iat`, as 0.3.0 documents.

**Test.** `ScopedKeyTest.KeyFromAfterTheCutoffNeedsNoIssueTime` covers the second rule. `CredentialRevocationTest.RestoreRevokesTheTokensOfAKeyThatWasAddedWhileTheNodesWaited` covers the first, and fails with a list that is copied at the start.
