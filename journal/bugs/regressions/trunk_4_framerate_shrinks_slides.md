# TRUNK-4: `a=framerate` shrank a shared screen to 360p

Found by a model tester. A regression of the fix of OPEN-65.

**Cause.** The limit of the slides was compared with the frame rates of the composite's rungs. A screen keeps its sender's rate at each size.

**Fix.** A limit of 5 frames/s or more does not select the slides' rung. Below that, the answer promises no slides.

**Test.** `SipSdpTest.KeepsTheSizeOfSlidesAtALowFrameRate`.
