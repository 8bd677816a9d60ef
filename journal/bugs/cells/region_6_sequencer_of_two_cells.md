# REGION-6: after a takeover or a move between cells, clients dropped all data messages

Found by two model testers.

**Cause.** `sequence.sequencer` was the controller's incarnation, which is a revision of its own cell's etcd. New cells use the same small numbers. `sequence.number` is the host's uptime, so clients took the next controller's messages for repetitions.

**Fix.** The sequencer is a hash of the node's ID, which is unique in a deployment, and its incarnation. Clients treat it as an opaque string already.

**Test.** `CellTakeoverTest.ControllersOfTwoCellsHaveDifferentSequencersOfDataMessages`.
