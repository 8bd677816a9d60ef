# ADMIN-4: after a restore, a removed participant joined through another cell

Found by a model tester, on real processes.

**Cause.** Only the edge checked the cutoff, and used that of its own cell.

**Fix.** The cutoff is in the cell table, and the home refuses an edge that lacks it. See [the decision](../../decisions/restore_cutoff.md).

**Test.** `CellCredentialsTest`: `RestoreRevokesEarlierTokensInEveryCell`, `CallThatTheBackupLacksRefusesEarlierTokensInItsNextHome` and `HomeRefusesAnEdgeThatLacksItsCutoff`.

**Cost.** `ronde cluster restore` needs the directory. My first version only compared the node's copy of the table, and failed when the command came within 200 ms of the registration.
