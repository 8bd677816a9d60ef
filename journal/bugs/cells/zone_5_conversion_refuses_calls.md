# ZONE-5: while a cluster became the first cell, its restarted nodes refused most calls

Found by a model tester, who followed the manual. Release 0.3.0 has it too.

**Cause.** A node sent its probes and claims to the node that the call's ID selects, also in its own cell. One that had not restarted yet has no handler for them.

**Fix.** While its cell is `joining`, a node handles those requests itself.

**Test.** `JoiningCellTest.FirstNodeWithTheCellSettingServesAllCalls`.
