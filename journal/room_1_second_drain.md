# ROOM-1: a second drain left a firewalled room in a dead call

Found by a model tester. After one drain, neither a re-INVITE nor a BYE reached the room.

**Cause.** The firewall admits only the SIP address that the room dialled. The owner relayed one re-INVITE, and later requests came from other addresses. An idle flow also expired.

**Fix.** The record names the drained node until the room has answered a direct OPTIONS request or sent a request to the owner. Until then, each owner sends through that node, in any
incarnation. An OPTIONS request every 25 s keeps the flow open.

**A second drain while that node is down.** The successor's direct re-INVITE ran into its timeout, also if the node returned meanwhile. It is now repeated through the node that has returned.
At first the draining owner then ended the moved call with its BYE after 14 s. It now leaves a room behind a relay node to the successor.
`SipDevicesTest.FirewalledRoomResumesIfItsFirstNodeReturnsAfterASecondDrain` failed without either change. On real processes, the call continued when the node returned after 8 and after 20 s.

**What remains.** If that node stays down for the re-INVITE's 32 s, no address that the firewall admits exists, so no fix in the nodes is possible. The same holds for a TCP or TLS connection, which ends with its process.
`FirewalledRoomSurvivesASecondDrainWhileItsFirstNodeIsDown` is expected to fail.

**Tests.** `SipDevicesTest.RoomBehindAFirewallSurvivesRollingRestartsAndACrash` and `KeepsTheFlowThroughAFirewallOpenAndUsesItForABye`. Both failed without the fix.
`SipLinkTest.DoesNotTakeRandomLossForALimit` and `SipLinkRateTest` took every request for a report of the rung, and now omit OPTIONS.

**Cost.** One request per UDP room in 25 s, and one per drain. One appended field each in the record and in `room.relay`.
