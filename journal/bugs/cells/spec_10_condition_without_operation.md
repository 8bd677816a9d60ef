# SPEC-10: a transaction with only conditions was not linearizable

Found by a model reviewer in etcd's source. A member answers a transaction without operations from its own state, also without a quorum. So a node without a proxy could confirm an outdated call or table.

**Fix.** `EtcdStore` adds a read to such a transaction, and removes its result. A batch always goes through the log.

**Test.** `EtcdStoreTest.MemberWithoutAQuorumConfirmsNoCondition`, on real etcd.

**Cost.** Such a transaction now takes a round trip to the leader, like each other read.
