# FIELD-2: a valid reference reset froze H.264

Found by a model tester. After marking operation 5, viewers and the recording showed no further frame of a camera that ignores keyframe requests.

**Cause.** That operation restarts `frame_num`, which the depacketizer took for a lost picture. It also restarts the picture order count, which
Ronde's decoder would have refused next.

**Fix.** The depacketizer parses the slice header up to the marking operations, in every profile. The decoder restarts its order count. Like libavcodec, it
now removes the oldest picture if a stream keeps too many. Accepting every `frame_num` of 1 was rejected: it would miss one real gap in 16.

**Tests.** `H264ReferenceResetTest` and `H264ToleranceTest.ShowsEachPictureAfterAnyMarkingOperation`.

**Cost.** About 50 more bits are parsed per picture.
