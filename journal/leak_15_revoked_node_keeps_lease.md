# LEAK-15 (2.5): a revoked node keeps its lease

Open; no fix was attempted, for lack of time. A model tester showed it on 14 processes: 240 pictures after a removal's 200.

**Cause.** A lease without the monitors needs six of a sample of ten nodes, and a revocation needs half of the cluster. Above ten nodes, these sets can be disjoint.

**Test.** `OutageLeaseTest.KnownIssueMinorityWithMostOfSampleKeepsLeaseAfterRevocation`, an expected failure.

**Untried.** Require attestations from half of the suspect's own sample too, and check it in `models/lease.pml` with more nodes than the sample.
