# ZONE-6: a new cell without nodes blocked its region, and could not be removed

Found by a model tester. Regional IDs did not start, usage was incomplete, and an absent recording answered 503.

**Cause.** The monitors registered the cell at once, and the other cells must ask each cell of the table. No command accepted a `joining` cell.

**Fix.** The monitors register a new cell once a node of it has started. `retire-lost` removes a further cell that is still `joining`.
Skipping such cells was rejected: one can be an earlier cluster with calls and recordings, which would then be reported as absent.

**Tests.** `JoiningCellTest.CellWithoutNodesBlocksNoRegionalId` and `RetiresAFurtherCellThatNeverBecomesActive`.

**Cost.** A cell's first node is ready up to 200 ms later.
