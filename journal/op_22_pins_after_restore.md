# OP-22: a restore of etcd returned a revoked short PIN

Found by a model tester. A room entered with the revoked PIN, and a PIN that was issued after the backup was refused.

**Cause.** PINs existed only in etcd, and a revocation only deleted the key.

**Fix.** Three nodes log each change on disk, and repeat it after a restore, newest first. A repeated revocation leaves a tombstone, as does each one after the first restore, so a late node cannot issue that PIN again.

**Tests.** `SipRestoreTest.KeepsIssuesAndRevocationsOfShortPins` and `RestartDoesNotReturnPinThatWasRevokedAfterTheRestore`. The tester's script holds.

**Cost and limits.** A revocation takes one more read. After a restore, each registration repeats the node's earlier changes until they expire. The answer does not wait for the disks, and a revoked PIN works until one of its three nodes has registered.

**Open.** A revocation after the backup is lost if it reaches no log: a node of 0.2.0 took it, or the three nodes crashed within 0.5 s. No fix was attempted. The expected failure is `SipRestoreTest.KeepsRevocationThatIsNeitherInTheBackupNorInALog`. FIX-32 covers one before the backup.
