# ROOM-1: a second drain left a firewalled room in a dead call

Found by a model tester. After one drain, neither a re-INVITE nor a BYE reached the room.

**Cause.** The firewall admits only the SIP address that the room dialled. The owner relayed one re-INVITE, and later requests came from other addresses. An idle flow also expired.

**Fix.** The record names the drained node until the room has answered a direct OPTIONS request or sent a request to the owner. Until then, each owner sends through that node, in any
incarnation. An OPTIONS request every 25 s keeps the flow open.

**What remains.** While that node is down, no address can reach the room. A TCP or TLS connection ends with its process.
`FirewalledRoomSurvivesASecondDrainWhileItsFirstNodeIsDown` is expected to fail.

**Tests.** `SipDevicesTest.RoomBehindAFirewallSurvivesRollingRestartsAndACrash` and `KeepsTheFlowThroughAFirewallOpenAndUsesItForABye`. Both failed without the fix.
`SipLinkTest.DoesNotTakeRandomLossForALimit` and `SipLinkRateTest` took every request for a report of the rung, and now omit OPTIONS.

**Cost.** One request per UDP room in 25 s, and one per drain. One appended field each in the record and in `room.relay`.
