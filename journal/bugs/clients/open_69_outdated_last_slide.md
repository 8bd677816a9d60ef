# OPEN-69: a static screen kept an outdated slide without a flag

Found by a model reading the code. The guess that the still picture covered it was wrong.

| Case | Cause | Fix | Test of `StaticScreenPathTest` |
|---|---|---|---|
| A viewer cannot decode the last frame | A viewer with a reference discarded the still picture as a repetition. | It takes the still picture after any frame that it could not decode. | `ReplacesALastSlideThatTheViewerCannotDecode` |
| The last frame is lost on the uplink | The flag expired after 1.5 s. | It lasts until the next frame. After 3 s without a keyframe, the source is undecodable, and the recording `incomplete`. | `FlagsTheScreenFromTheLossOfItsLastSlideUntilItsNextFrame` |

In the second case, a viewer of the forwarded screen now gets `late_tiles`, and the meeting page shows a notice. `sdk_lost_slide.test.js` shows the message in Chromium.

**Still open.** WHEP and SIP cannot carry that flag, nor does a transcode pass it on.
A slide that a client without the SDK draws while its layers are paused never reaches the node, which cannot tell it from no slide.
