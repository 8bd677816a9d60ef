# LOAD-4: HLS viewers put gaps in another call's recording

Found by a model tester. 400 viewers fetched each file at the same moment, and another call's recording got a gap of 150 to 418 ms every 2 s.

**Cause.** Each request built its file in the encoders' FIFO queue, where a frame then waited behind 400 files.

**Fix.** Viewers share a read, and files are built on background threads; see [playback_limits.md](../../decisions/playback_limits.md).

**Tests.** `PlaybackQueueTest.ViewersOfOneFileShareAReadThatStartsAfterTheirRequests` and `ThreadWorkerPoolTest.BackgroundWorkDelaysNoOtherItemAndIsNotCounted`.

**Cost.** On a node whose cores are saturated, playback and exports get a tenth of an encoder thread's share.
