# ROOM-1: a second drain left a firewalled room in a dead call

Found by a model tester. After one drain, neither a re-INVITE nor a BYE reached the room.

**Cause.** The firewall admits only the SIP address that the room dialled. The owner relayed one re-INVITE, and later requests came from other addresses. An idle flow also expired.

**Fix.** The record names the drained node until the room has answered a direct OPTIONS request or sent a request to the owner. Until then, each owner sends through that node, in any
incarnation. An OPTIONS request every 25 s keeps the flow open.

**A second drain while that node is down.** The successor's direct re-INVITE ran into its timeout, also if the node returned meanwhile. It is now repeated through the node that has returned.
At first the draining owner then ended the moved call with its BYE after 14 s. It now leaves a room behind a relay node to the successor.
`SipDevicesTest.FirewalledRoomResumesIfItsFirstNodeReturnsAfterASecondDrain` failed without either change. On real processes, the call continued when the node returned after 8 and after 20 s.

**A room that contacts its new owner.** Only an INVITE or UPDATE moved the dialog to the connection or NAT mapping that it came on. After an INFO or OPTIONS request, the owner kept the dead one, and even gave up the relay.
After a takeover, the first request from the same IP address and protocol now moves it ([not every one](../regressions/fix_143_second_connection.md)). On real processes, a TCP room without a listening port that sent one INFO between two drains moved in 0.13 s, and before the change not in 16 s.
`SipDevicesTest.SecondDrainUsesTheFlowOfTheRoomsFirstRequest` has the case with UDP. TLS was not run.

**A response to the new owner.** If the new owner's direct OPTIONS request has no response after 250 ms, the drained node sends one whose Via has the new owner as `maddr`. RFC 3261, section 18.2.2 sends the response there, which opens the firewall
for the retransmission of the direct request. Only a response to that direct request ends the relay, so a room that ignores `maddr` loses nothing. `SipDialogRulesTest.FirewalledRoomSurvivesASecondDrainWhileItsFirstNodeIsDown` failed without it.
On real processes, baresip behind a stateful firewall kept its video through two drains without a restart, and lost it before the change. It appends one field to `room.relay`.

**What remains.** A room that uses TCP or TLS, ignores `maddr` or is behind a NAT with a port per destination, and sends no request between the drains. If the first node stays down for the re-INVITE's 32 s, no address that the firewall admits exists. A TCP or TLS connection ends with its process, and only the room can open another.
The standard way to make it do so is a session timer that the room refreshes. That was not built: the first refresh comes after 45 s at the earliest, rooms without RFC 4028 ignore it, and a room ends its call if a refresh times out at a crashed node.
`KnownIssueTest.FirewalledRoomSurvivesASecondDrainWhileItsFirstNodeIsDown` is expected to fail.

**Tests.** `SipDevicesTest.RoomBehindAFirewallSurvivesRollingRestartsAndACrash` and `KeepsTheFlowThroughAFirewallOpenAndUsesItForABye`. Both failed without the fix.
`SipLinkTest.DoesNotTakeRandomLossForALimit` and `SipLinkRateTest` took every request for a report of the rung, and now omit OPTIONS.

**Cost.** One request per UDP room in 25 s, and one per drain. One appended field each in the record and in `room.relay`.

## TCP and TLS: a refresh by the room

**Fix.** If the direct OPTIONS request has no response after 2 s, the owner relays a second re-INVITE with `Session-Expires: 90;refresher=uas`, if the room's INVITE had `Supported: timer`. The room's refresh opens a connection to the owner after 45 s.
If that owner is gone by then, the refresh fails, and the room ends its call. Either way no dead call remains. The former owner now also relays for a TCP or TLS room until its process ends, so a relocated room stays reachable.
Asking in the first re-INVITE would save a transaction, but would give every TCP room a timer that can end its call during a crash.

**Test.** `SipTakeoverTest.FirewalledRoomIsAskedToRefreshAndThenSurvivesASecondDrain` and `ReachableRoomGetsNoSessionTimer`. The simulator has only UDP.

**Cost.** One appended field in the record. A room that cannot send to its new node at all, as when it rejects that node's certificate, now ends its call at the refresh.

**Why a room without RFC 4028 has no fix.** Once the first node has exited, no packet of any node reaches the room's SIP port until the room sends one. So the first node would have to make it send a request, or hang it up.
It cannot know whether another drain follows, and a hang-up would end calls that survive today. Of the other requests that cause one in return, SUBSCRIBE needs an event package, and REFER starts a transfer. A response cannot be redirected, since it uses the request's connection.
baresip 1.0.0 is such a room. It needs a proxy.
