# OPEN-44: a cell that was lost without protection seemed impossible to retire

Found by a model reviewer, by reading. `retire-lost` does refuse such a cell, and must: nothing has fenced it, so it may be serving its calls behind a partition. Its removals are also lost, so their tokens would work in the calls' next homes.

The existing commands do retire it. An empty replacement with the cell's name is a restore without a backup, which revokes the earlier credentials, and it can be drained and retired like any cell. The manual said the opposite, and now has the steps.
A flag that forces `retire-lost` was rejected, since it would need that revocation a second time.

Trying the steps showed one bug: for up to 30 s, a node still sent a call's requests to the retired cell, which it had cached as the home. A cached home that is retired is now looked up again.

**Test.** `DirectoryLossTest.RetiresACellThatWasLostWithoutProtectionOnceAnEmptyOneHasItsName`.
