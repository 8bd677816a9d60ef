# OPEN-16: a restore left a removed room's long PIN and credentials valid

Found by a model tester who read the manual.

**Cause.** The cutoff applied only to join tokens.

**Fix.** It applies to digest credentials, whose username now has the issue time, and to long PINs. See [the decision](../../decisions/restore_cutoff.md). Mutes, locks and removals after the backup are still lost, but nobody can join with an earlier credential. `sip confirm --all` still confirms every PIN of the backup, which is its purpose.

**Test.** `SipRestoreTest.RevokesLongPinsUntilTheKeyIsRotated` and `RevokesEarlierDigestCredentials`.

**Cost.** A username is 12 characters longer.
