# TRUNK-2: a room behind a NAT got another call's media

Found by a model tester. A regression of the fix of FIELD-14.

**Cause.** Two rooms signalled the same public address and port. The NAT changed the second room's port, so the copy of its media to the signalled port reached the first room.

**Fix.** There is no copy to a public address that is no listed trunk, since no message shows such a NAT. Nor is there one while two rooms of the node signal the same address and port, which covers a NAT within a private network.

**Test.** `SipTakeoverTest.RoomGetsNoCopyOfTheMediaOfAnotherRoomBehindItsNat`.

**Cost.** A phone with a public address that receives on another port than it sends from hears nothing, as in 0.3.0, unless it is listed in `sip_trunk_addresses`.

**What remains.** From reading: a NAT with a private outer address that does not filter, if the two rooms use different nodes.
