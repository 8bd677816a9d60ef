# OPEN-47: a node has no lease and is not revoked (open)

Found by a model reading the manual. `OutageLeaseTest.KnownIssueOnlyNodeKeepsItsLeaseWithoutMonitors` reproduces the case of a single node, as an expected failure.

No fix was built. A node that hears neither three monitors nor most of its peers cannot tell their outage from a partition, behind which it is revoked and replaced.
That holds for the only node too, because another one may have registered since. Keeping the lease would give a rendition two writers.
