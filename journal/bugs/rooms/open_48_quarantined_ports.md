# OPEN-48: repeated crashes quarantine all RTP ports

Found by a model tester who read the code, and reproduced in simulated time.

**Cause.** A crash sets each announced pair aside for 24 hours ([LEAK-8](../privacy/leak_8_reused_rtp_port.md)), and so the 16 idle pairs. 313 restarts thus
used up the default range, even without a room.

**Fix.** With a quarter of the range set aside, a node announces no idle pairs until its first call.

**Test.** `SipIsolationTest.RestartsWithoutRoomsDoNotQuarantineTheLastPorts`.

**Cost.** That first call waits 450 ms.

**Still open.** The ports of rooms stay set aside after a crash, even when another node has taken the rooms over. Releasing them needs the old ports in the
room's record, and a write to a failed node's key. Reusing them unconfirmed would bring LEAK-8 back.

## Release after a takeover

**Fix.** Once the room has accepted its re-INVITE, the standby sends the failed owner the ports of that owner's last SDP, as soon as it has a new incarnation. The owner stays the only writer of its list.
It ignores ports that it has used since its start, so a repetition is harmless. The standby gives up after 12 hours, and does this only with a copy from the failed owner's own term.

**Test.** `SipTakeoverTest.CrashedNodeKeepsOnlyThePortsOfUnreachedRoomsSetAside`.

**Cost.** The request `room.release_ports`, once per room. The ports of a room that no standby has reached stay set aside on purpose. So do those whose standby stops before the owner returns.
