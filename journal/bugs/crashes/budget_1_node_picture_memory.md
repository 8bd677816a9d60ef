# BUDGET-1: many senders of large pictures could exhaust a node's memory

Found by a model tester, by reading. Each source could take 320 MiB, and only the encoder slots limited the number of sources.

**Fix.** `DecoderMemory` gives each source 32 MiB, and takes the rest from 1 GiB that the node's sources share. A source that does not fit is undecodable, and is still forwarded.
One limit for the sum was rejected: four senders would then blank every ordinary tile of the node. The count is a source's peak, because the decoders' pools keep released pictures.
Copies for display and rotation are not counted. They are a few pictures of a source whose own pictures are.

**Cost.** One comparison per picture. A node composes about 30 sources of 4K, or four of 8K.

**Test.** `SharedDecoderTest.LargeSourcesShareALimitThatSparesOrdinaryOnes`.

**Open: etcd.** The calls of one key have no common write budget: `AccessKnownIssueTest.KnownIssueCallsOfOneKeyShareAWriteBudget`. No fix was built. A budget per node and tenant must admit one call's burst of 16 MiB,
so 100 nodes still admit 1.6 GiB. An exact one needs the tenant's counting node to learn each call's bytes, and a rate that is measured on a full cluster.
