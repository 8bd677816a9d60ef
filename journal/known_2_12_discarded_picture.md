# Known issue 2.12: discarded picture

**Open.** If a sender discards an H.264 or AV1 picture, or one VP9 layer frame, before it numbers the packets, viewers get damaged pictures
and Ronde requests no keyframe.

The developers recorded it in [discarded_frames.md](discarded_frames.md). No fix was attempted when this test was added.

**Cause.** `LossFilter` checks only sequence numbers and picture IDs.

**Expected failure.** `NeedsKeyframeAfterSenderDiscardsAnH264ReferencePicture` in `src/rtc/rtp/frame_assembler_test.cc`. It covers only
H.264.
