# REGION-3: a stop during a takeover made a node answer 404 for the lost cell's recording

Found by a model tester. The node answered so until it restarted, also for a deletion.

**Cause.** The partner answers the stop with the recording's continuation. The node cached it as the cell that has the recording, and trusted that cell's 404 from then on.

**Fix.** The cache is only a hint: after a 404 of the cached cell, all cells are asked. Only a read fills it.

**Test.** `FormerHomeTest.StopsDuringATakeoverDoNotHideTheRecording`.

**Cost.** The first request for a deleted recording takes one more round trip.
