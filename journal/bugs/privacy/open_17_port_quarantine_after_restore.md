# OPEN-17: a restore of etcd ended the quarantine of RTP ports

Found by a model tester who read the manual. In the simulator, new rooms got ports of rooms that had never confirmed their end.

**Cause.** Each incarnation read the list from etcd, and the backup lacks the latest ports.

**Fix.** The list outlives the incarnation in the process, and is merged with the stored one.

**Test.** `RestoredPortQuarantineTest.RunningNodeReusesNoPort`.

**Open.** A process that restarts around the restore has neither list: `KnownIssueRestartedNodeReusesNoPort`. Setting its whole range aside would refuse all rooms for a day.
The limit of 24 hours and the entry screen's ports stay too. [LEAK-8](leak_8_reused_rtp_port.md) shows how longer quarantines became a denial of service.

## A process that restarts around the restore

**Fix.** `UsedPortFile` keeps the ports of rooms on the node's disk too, in a table with one entry per pair. An incarnation quarantines the union of both lists. No call waits for the disk, so a hung disk refuses no room.

**Test.** `RestoredPortQuarantineTest.RestartedNodeReusesNoPort`, which was the expected failure.

**Cost.** A file of 40 KB, and up to 20 syncs a second while rooms come and go.

**What remains.** A restore together with the loss of that disk, or with a crash in the 50 ms before the write. And a room that is silent while its port is observed, and sends again after over 24 hours: the range is finite.
