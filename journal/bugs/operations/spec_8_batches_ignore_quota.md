# SPEC-8: batches ignored etcd's quota

Found by a model tester who read the source of etcd. During the space alarm, 1,756 of 1,761 concurrent changes were stored.

- Cause: a batch consists of nested transactions, and etcd 3.4 counts only puts that are not nested.
- Fix: a batch with a put has one more in its failure branch, which never runs.
- Test: `EtcdStoreTest.FullQuotaHasItsOwnError`, on real etcd.
- Cost: at the quota, a deletion that shares a batch with a put fails too, and is repeated.
