# TIME-5 (2.11): a dead screen share was frozen without a flag

Known from reading, and shown on real processes by a model tester, who cut the presenter's uplink.

**Cause.** A screen may be static, so the compositor flagged it only once its node was revoked.

**Fix.** The edge knows whether any packet of the sender arrives, and tells the stream's subscribers in the relay's route. With an open microphone, 800 ms without a
packet is silence. Without one, a live sender may send only consent checks, so it is 6.5 s. A closed connection counts at once.

**Tests.** `VideoPathTest.TellsOtherNodesWhenTheSenderOfAScreenIsSilent`, `StaticScreenTest.TileIsFlaggedWhileItsSenderIsSilent`. The tester's case holds.

**Cost.** One more field in a route message.
