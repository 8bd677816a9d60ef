# SPEC-1: a static screen of 3840 x 2456 aborted its node

Found by a model tester who compared the code with OpenH264's source.

**Cause.** The still picture's size check counted pixels, and OpenH264 counts macroblocks after rounding both sides up. Its refusal failed a `RONDE_CHECK`.

**Fix.** Correcting the formula would leave the abort for the next rule of the library. So OpenH264's and libvpx's encoders keep the status of their initialization, and each `EncodeImage` returns it as an error. Such a screen gets no still picture, like one above 4096 x 2304.

**Test.** `StillPictureTest.EncodersRefuseAFormatThatTheirLibraryRefuses`.
