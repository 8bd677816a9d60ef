# FIELD-10: a marker bit on each H.264 slice stopped the video

Found by a model tester. A WHIP camera with four slices per picture was neither shown nor recorded.

**Cause.** The frame assembler ended a picture at each marker bit, on which RFC 6184 forbids a receiver to rely.

**Fix.** A later slice with the timestamp of the frame that has just ended, or a marker inside a fragmented unit, shows that the sender's markers are early. The next picture, or 500 ms without a packet, then ends each frame.
If a keyframe reveals it, that keyframe is passed on again, whole, so a camera that ignores keyframe requests plays at once. A marker after parameter sets or SEI no longer separates them from their picture.

**Rejected.** Waiting for the next packet in every H.264 stream adds a frame of delay for all senders. Whether a slice completes its picture shows only after entropy decoding.

**Tests.** `EarlyMarkerTest`

**Cost.** Such a camera has one more frame of delay. VP8, VP9 and AV1 let a receiver rely on the marker, and are unchanged.
