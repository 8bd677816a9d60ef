# LINK-3: an RTP restart within a stream's first 5 s dropped up to 5 s of speech

Found by a model tester, with a telephone that starts at fixed values after a re-INVITE.

**Cause.** Each packet of the new sequence was a plausible delayed packet of the old one.

**Fix.** `LatePacketRun` keeps copies of late packets that arrive in order. After 100 ms without a newer packet, the layer restarts with them. That needs no negotiation, and covers video too.
A run that alternates with new packets is a delayed duplicate of the stream, and one after a NACK may be retransmissions. Neither restarts it.

**Tests.** `DeviceStreamsTest.AudioContinuesAfterARestartAtRecentSequenceNumbersAndTimestamps`, the same for video, and `ADelayedCopyOfAStreamDoesNotRestartIt`
