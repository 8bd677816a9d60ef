# FIELD-1: an invalid SEI message made a camera undecodable

Found by a model tester. A Main profile camera's SEI had a wrong size. Viewers decoded every frame, and the recording had none.

**Cause.** `AV_EF_EXPLODE` made libavcodec fail for any deviation, also in SEI and in reference marking, which leave the samples intact.

**Fix.** The flag is gone. A damaged or missing slice still fails, through the frame's `decode_error_flags`.

**Tests.** `H264ToleranceTest`.

**Cost.** With libavcodec, a slice that names a missing reference now uses the default one, as in FFmpeg, and causes no keyframe request. The RTP layer still detects lost pictures.
