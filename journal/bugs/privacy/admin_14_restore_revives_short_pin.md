# ADMIN-14: a restore of the directory and all cells brought a revoked short PIN back

Found by a model tester, on real processes.

**Cause.** Only a rebuild suspended the directory's PINs, and the cells' evidence of the loss was restored too.

**Fix.** Each restore of a cell suspends them. See [the decision](../../decisions/restore_cutoff.md).

**Test.** `CellCredentialsTest.RestoreSuspendsShortPinsInEveryCell`.
