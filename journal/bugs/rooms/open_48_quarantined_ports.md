# OPEN-48: repeated crashes quarantine all RTP ports

Found by a model tester who read the code, and reproduced in simulated time.

**Cause.** A crash sets each announced pair aside for 24 hours ([LEAK-8](../privacy/leak_8_reused_rtp_port.md)), and so the 16 idle pairs. 313 restarts thus
used up the default range, even without a room.

**Fix.** With a quarter of the range set aside, a node announces no idle pairs until its first call.

**Test.** `SipIsolationTest.RestartsWithoutRoomsDoNotQuarantineTheLastPorts`.

**Cost.** That first call waits 450 ms.

**Still open.** The ports of rooms stay set aside after a crash, even when another node has taken the rooms over. Releasing them needs the old ports in the
room's record, and a write to a failed node's key. Reusing them unconfirmed would bring LEAK-8 back.
