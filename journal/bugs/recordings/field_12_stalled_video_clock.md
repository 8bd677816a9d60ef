# FIELD-12: a camera with a constant RTP clock was a still picture

Found by a model tester. With timestamps that count milliseconds or do not advance, the recording had 7 frames of the camera.

**Cause.** `TransitWindow` takes a clock below a tenth of real time for a stalled path, and the tile's refresh waits for a steady delay.

**Fix.** `StalledClockCorrector` lets the capture times follow the arrivals. A test over clock rates and frame rates then showed the same freeze at 1 frame/s for any slow clock, so it also acts after 10 s in which each frame fell 150 ms further behind.

**Test.** `StalledClockCorrectorTest.NoClockRateKeepsAStreamLate`

**Cost.** A link on which every frame falls that far behind for 10 s gets a moving tile without a flag.
