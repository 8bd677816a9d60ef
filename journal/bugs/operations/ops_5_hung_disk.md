# OPS-5, CORE-102: a hung disk was never reported, and its node's decommission never ended

Found by two model testers, who made a disk's system calls block.

**Cause.** No disk operation had a timeout, and only a returned error was counted.

**Fix.** `TimeoutDisk` fails all operations once one has taken 30 s, until the pending ones end. The node then behaves as with an unreadable disk, and
`RondeDiskErrors` fires. A read that times out does not count as a corrupt copy. Timeouts in the evacuation alone were rejected: they raise no alert, and a
cancelled `SaveCopy` would block that recording's later reads.

**Tests.** `TimeoutDiskTest` and `HungDiskTest`.

**Cost.** A disk whose backlog reaches 30 s refuses operations until it has caught up.
