# USE-6: a key rotation revoked all short PINs, unannounced

Found by a model tester.

**Cause.** A PIN's key in etcd is a MAC under `token_key`. Nothing said so, and an invitation's PIN could not be kept.

**Fix.** Confirming a PIN between `activate` and `retire` also stores it under the new key. `activate` prints that, and what `retire` will revoke.

**Rejected.** A MAC key that outlives rotations: a leaked `token_key` and a backup of etcd give away every PIN, so a rotation must be able to revoke them.

**Test.** `SipRestoreTest.ConfirmationKeepsAShortPinAcrossAKeyRotation`.
