# Steps of RTP timestamps shifted audio feeds, and froze tiles

Leads of a model tester.

| Input | Effect | Cause | Fix |
|---|---|---|---|
| Audio steps forward by under 10 s. | A feed's `capture_time_us` stayed ahead by the step. | The step counted as a pause. | `AudioIngress` removes the part of a pause in which no time has passed, from 300 ms on. |
| Video steps back by under 1 s. | The tile froze for over 1.5 s. | `CaptureClock` repeats its time meanwhile, so all later frames look late. | `StalledClockCorrector` continues at the frame rate. |
| Seven or more B-frames | The same | `DecodingClock` steps back when it learns of them. | The same |

**Tests.** `AudioIngressTest.RemovesAForwardStepOfTheRtpClockAndKeepsAPause`, `DeviceStreamsTest.VideoIsNotLateAfterItsTimestampsStepBack`, `DecodingClockTest.NoFrameOfALongGroupOfBFramesIsLate`

**Not changed.** A step back of audio by under 1 s still shortens the next pause in a feed. Adding each overlap to the clock would let jittering timestamps run ahead without bound.
