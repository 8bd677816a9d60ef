# LATE-3: after a rolling upgrade, a lost cell never returned

Found by a model tester who upgraded two cells from 0.3.0 as the manual said. A lost cell stayed `lost`, and a restore was never published.

**Cause.** The manual restarted only the nodes. A monitor decodes the cell table and encodes it again for its cell, so one of 0.3.0 dropped the appended fields. The partner compared the whole protection with that copy. An upgraded monitor repaired nothing, because it compared only the versions. We had assumed that appended fields are safe, which holds only where no earlier process rewrites the value.

**Fix.** The manual upgrades the monitors first. A monitor rewrites a copy whose content differs. The end of a takeover compares only the term and the state.

**Test.** `CellTakeoverTest.RewritesATableCopyThatDiffersAtTheSameVersion`. No test in the repository runs monitors of 0.3.0.

**Cost.** Until its monitors are upgraded, a restored cell refuses joins from other cells, and a cell that has returned has no partner.
