# CORE-21: a drain repeats a few packets of speech

Found by a model tester: one to three packets occurred twice, in 7 of 8 drains of the writer.

**Cause.** Both writers mix the same packets, each with its own delay, and playback joins their tracks by time.

**Open; no fix was built.** The predecessor would have to hand over the last packet of each speaker that it saves, which is known only once its
last segment is cut. Handing over the last mixed packet instead would lose speech.

**Test.** `RecordingAudioTest.HandoverRepeatsNoPacket` is expected to fail.
