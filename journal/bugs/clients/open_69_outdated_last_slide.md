# OPEN-69: a static screen kept an outdated slide without a flag

Found by a model reading the code. The guess that the still picture covered it was wrong.

| Case | Cause | Fix | Test of `StaticScreenPathTest` |
|---|---|---|---|
| A viewer cannot decode the last frame | A viewer with a reference discarded the still picture as a repetition. | It takes the still picture after any frame that it could not decode. | `ReplacesALastSlideThatTheViewerCannotDecode` |
| The last frame is lost on the uplink | The flag expired after 1.5 s. | It lasts until the next frame. After 3 s without a keyframe, the source is undecodable, and the recording `incomplete`. | `FlagsTheScreenFromTheLossOfItsLastSlideUntilItsNextFrame` |

**Still open.** In the second case, only composites and recordings show the flag, and the sender is told only if one exists. The protocol has no flag for a forwarded source.
A slide that a client without the SDK draws while its layers are paused never reaches the node, which cannot tell it from no slide.
