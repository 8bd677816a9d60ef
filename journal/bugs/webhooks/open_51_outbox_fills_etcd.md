# OPEN-51: the outbox grew in etcd while no page could be written

Listed by a model reviewer, and reproduced in simulated time with full disks. While the receiver failed and no three disks accepted a page, only counts of events bounded the outbox: a million for each node.

- Cause: no limit counted bytes.
- Fix: once pages have failed for 10 s and a node has over 2 MiB per shard in etcd, the calls of the largest backlogs keep 10 events. `events.lost` reports the others.
- Test: `LargerWebhookBacklogTest.BacklogThatNoDiskAcceptsStaysWithinItsNodesShareOfEtcd`.
- Cost: such events are dropped, with notice, at 512 MiB in all. Before, they stayed until etcd refused every join. An etcd that cannot commit the `events.lost` is not covered; it cannot commit new events either.
