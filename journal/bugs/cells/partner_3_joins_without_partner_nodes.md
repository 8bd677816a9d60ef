# PARTNER-3: a cell refused all joins without its partner's nodes and the directory

Found by a model tester. It began when joins started to wait for their copy.

**Cause.** Copies and the verdict `released` needed a node of the partner. Its monitors kept granting the lease, so the term never ended.

**Fix.** A node whose release fails in the directory sends `TermReleaseRequest` to a monitor of the partner. It does so only with recent grants, so a cell that receives nothing cannot prevent its takeover. The monitor checks its etcd's generation, since a restore can lose the verdict `fenced`. The model already allows that verdict at any time.

**Test.** `LeaseVoteTest.CellAdmitsJoinsWithoutItsPartnersNodesAndTheDirectory`

**Cost.** One new message, which a monitor of 0.3.0 refuses. A slow copy now also ends the term while the directory is down.
