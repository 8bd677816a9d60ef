# OPEN-70: a discarded AV1 picture went unnoticed without dependency descriptors (partly fixed)

Found by a model reading the code.

**Cause.** Such a sender leaves no gap in the sequence numbers, and the payload format has no picture ID.

**Fix.** `Av1OrderChecker` reads the order hints of the shown frames, also of those that are shown from a reference. A step of more than one is a loss. The specification does not require steps of one,
so the check is off while a sender often has others, as for H.264's `frame_num`.

**Test.** `Av1DiscardedPictureTest` discards each picture in turn from six streams of libaom, SVT-AV1 and rav1e, and forwards the complete streams whole.

**Cost.** A discarded picture that was no reference costs a keyframe too.

**Still open** for a sender that disables order hints as well. A frame header then names only reference slots, unless it has the optional frame IDs, so the stream without the picture is a valid stream.
The RTP timestamps cannot tell it from a frame that was dropped before encoding. `Av1DiscardedPictureTest.KnownIssueForwardsNothingAfterADiscardedPictureWithoutOrderHints` shows it.
