# RELOC-1: a relocation during an outage of etcd hung up rooms

Found by a model tester. A node was saturated for 3 s while etcd had no quorum. Its rooms lost their media at once, and got a BYE 14 s later.

**Cause.** A handover stops the room's media before a standby has claimed it, and the claim needs a commit. Nothing checked that one was possible.

**Fix.** `RoomService::RelocateRooms` writes the key of the status route's write check, and starts the handovers only if that succeeds.

**What failed.** `IsControlPlaneReachable` passed the tester's workload, which kills the monitors with etcd, but not an outage of etcd alone. A read instead of the write passed that, but not etcd at its quota.

**Tests.** `RoomRelocationTest.RoomsStay*`.

**Cost.** One write to etcd before each batch of relocations, at most two a second per saturated node. The batch starts that much later.

**What remains.** Rooms are still hung up if etcd fails between that write and the claim (`KnownIssueRoomsStayIfEtcdFailsRightAfterTheWriteCheck`). From reading, the same holds if no standby has RTP ports, or
if the call's home is another cell whose etcd is down. The node cannot simply resume sending: standbys hold a released record, whose packet counters a successor takes for final. The claim would have to precede the release.

## The claim precedes the release

**Fix.** A saturated owner only offers the room, and stays its owner in all respects. The standby that has committed a claim asks for the release, and gets the final record in the response. If the owner is revoked first, it takes over as after a crash.
Without a claim nothing happens, whatever the cause. The write check is deleted.

**What failed.** The first version claimed while the standby's ports were still being committed. A standby that was cut off from etcd then got the room released, and could not announce it. An offered room is now claimed only with ready ports: `RoomRelocationPartitionTest`.

**Tests.** `RoomRelocationTest.RoomsKeepTheirMediaIfEtcdFailsAfterTheFirstClaim` replaces the expected failure, whose trigger was the write check. `RoomsStayIfNoStandbyHasPorts` and the two cases `...WhileTheirClaimsWait` are new. Of these four, only the one without ports fails with the write check.

**Cost.** One appended field in `room.copy`, and the request `room.release`. A node of 0.3.0 ignores an offer. A claim that has waited for etcd moves its room even if the node has recovered.
From reading: if the standby fails between its claim and its request, the next standby takes the room over as after a crash, while the owner still sends.
