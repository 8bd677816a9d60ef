# MEDIA-1: RTP that follows a client's own mute is heard and saved if its node pauses (open)

Found by a model tester, with a pause of 0.35 s and a client that keeps sending after `source` with `enabled: false`. The SDK stops sending.

**Cause, from reading.** After the pause, the media socket is read before the WebSocket. PROMISE-4's fix handles only the opposite order.

**Why it is open.** Queued audio would have to wait until its connection's pending messages are read. That changes the order of the node's input, and is no small fix.

**Test.** `OvertakenSpeechTest.OmitsTheSpeechAfterAMute` is expected to fail.
