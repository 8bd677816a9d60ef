# READ-5: a clock that is 0.3% fast lost single packets

Found by a model tester. Speech without pauses lost one packet in 333, without a marker.

**Cause.** `PlacePacket` dropped a packet to keep the speaker aligned.

**Fix.** It saves that packet with its predecessor's time. See [discarded_speech.md](../../decisions/discarded_speech.md).

**Test.** `TrackAssemblerTest.FollowsSenderClockThatDrifts`, which allowed 15 lost packets before

**Cost.** The track runs late until the next silence. The mix still skips those 20 ms.
