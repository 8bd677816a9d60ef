# LOAD-8: the holder of a playback link exhausted a node's memory

Found by a model tester. About 430 requests for a 6 MB media file, whose responses were never read, aborted a node at 3 GiB.

**Cause.** Each response stayed in memory for 60 s, and nothing bounded their sum, or the reads that built them.

**Fix.** `ResponseBudget` and `PlaybackQueue`; see [playback_limits.md](../../decisions/playback_limits.md).

**Tests.** `UnreadResponseTest`, `ResponseBudgetTest` and `PlaybackQueueTest`.

**Cost.** Above 256 MiB of unread responses, a client gets 429 or loses a connection. A node's playback output is at most 4 Gbit/s.
