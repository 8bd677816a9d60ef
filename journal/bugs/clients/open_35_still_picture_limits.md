# OPEN-35: a large static screen had no still picture

Found by a model reading the code. Reproduced in Chromium: when a share ended, a WHEP player kept its picture, because the next share had sent 1.2 MiB since its keyframe and was static.

**Cause.** The still picture was decoded from the replay's frames, so it had the replay's limits. It was also refused above the encoders' size, and never made for upper spatial layers.

**Fix.** The frames for the still picture are kept apart. Beyond 6 MiB or 1,500 frames, the node requests a keyframe. At 1.5 times that, a background worker decodes them and keeps its decoder. A large picture is scaled down. A composite or transcode that still
lacks a screen's announced last frame after 2.5 s reports the source as undecodable, which flags its tile and the recording.

| Option | Outcome |
|---|---|
| A larger cache | It only moves the limit. |
| Only a keyframe request at the limit | The senders in question ignore it. |
| Decode every screen | Browsers with the SDK would pay for it and gain nothing. |
| Decode unless the sender has answered a request, and has never ignored one or paused | Built first, and replaced. It still failed for a sender whose first pause follows a long video. |
| **Request a keyframe, and decode if none comes** | Built |

**Cost.** Up to 18 MiB per screen layer instead of 1 MiB, a keyframe per 6 MiB or 1,500 frames, and a background decoder for senders that ignore the request. These decoders share 1 GiB beyond 32 MiB each. Their CPU time was not measured.

**Still open.** There is no still picture if the node cannot decode the frames, or has no CPU time for them until they exceed 18 MiB. A forwarded viewer gets no flag for that.

**Tests.** `whep_static_screen.test.js`, `StaticScreenPathTest.ShowsTheLastSlideAfterAnyNumberOfBytesSinceTheKeyframe`, `StillPictureTest.ScalesAPictureThatExceedsTheEncoders` and
`SoftwareEncoderTest.ReportsAStaticPictureThatDoesNotArrive`.
