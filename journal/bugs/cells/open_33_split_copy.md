# OPEN-33, LEAD-7: a takeover could find half a commit

Predicted by two models' reviews. Reproduced in simulation: during 240 concurrent joins, the copy had sessions and events beyond its head's sequence. The same state separates a change from its event, or a dial from the head's counter.

**Cause.** A copy of over 52 keys took several transactions under the old head.

**Fix.** A store does not commit further ahead of its copy than one transaction holds. See [one rule for copies](../../decisions/one_rule_for_copies.md). A controller of 0.3.0 can still split a copy.

**Test.** `CellCopyTest.CopyHasOnlyWholeCommits`.
