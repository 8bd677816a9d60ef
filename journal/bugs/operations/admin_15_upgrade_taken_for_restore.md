# ADMIN-15: the upgrade of a restored 0.1.0 cluster was taken for a new restore

Found by a model tester. The nodes answered 503 until `ronde cluster restore`, which then stopped the waiting recordings.

**Cause.** A generation without a marker counted as begun only if a known-node key named it. 0.1.0 wrote none.

**Fix.** It has also begun if a node's record or drain mark names it, or if a call key of 0.1.0 is newer than the generation key. A backup has none of these for the raised generation, so a real restore is still one.

**Rejected.** Taking every store without known nodes for an upgrade: the restore of a 0.1.0 backup would skip the rebuild.

**Test.** `GenerationMarkerTest`.

**Cost.** Five more ranges in one read of each registration, in a generation above zero.

**Limit.** A cluster whose nodes were all killed and revoked, and that has changed no call since its restore, leaves no evidence. It needs `ronde cluster restore`.
