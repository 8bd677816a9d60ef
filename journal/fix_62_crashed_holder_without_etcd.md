# FIX-62: while etcd is down, a writer sends its backlog to a crashed holder

Found by a model tester. etcd was paused, a replica was killed, and 15 s later the writer. About a third of the recordings lost 14 s as `writer_failed`, instead of 2 s plus the failover.

**Cause.** By reading: `TailSender::SendFrames` keeps its holder while the membership lists it, and no node is revoked without etcd. `StoreTailMessage` has no acknowledgement.

**Proposed fix, not tried.** Replace a holder that stops answering. Failed appends alone do not show that: a node with a storage fault fails them too, and each change of the holder sends the whole backlog again.

**Open.** `BacklogHolderTest.WriterReplacesCrashedHolderWithoutMetadataStore` is the expected failure.
