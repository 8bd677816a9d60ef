# LINK-6: turning on a camera that is not 1280×720 cut the speaker's speech

Found by a model tester. With a round trip of 100 ms, the speaker's track had a hole of 0.28 s without a marker.

**Cause.** Layers are declared once per connection. The SDK resumed on the same node, which closed the old connection before the new one had ICE and DTLS.

**Fix.** The SDK opens a standby connection to its own node, and switches once that is connected. A handover would need another node. After 4 s without that connection, it resumes as before.

**Test.** `sdk_camera_format.test.js`

**Cost.** None measured. Such a camera no longer causes `reconnecting` and `reconnected`.

**What remains.** Packets that are in flight on the old connection at the switch are lost without a marker. That was 40 to 60 ms in three runs of the tester's case, whose proxy delays the media by 50 ms and the signalling not at all.
