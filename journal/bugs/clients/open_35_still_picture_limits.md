# OPEN-35: a large static screen had no still picture

Found by a model reading the code. Reproduced in Chromium: when a share ended, a WHEP player kept its picture, because the next share had sent 1.2 MiB since its keyframe and was static.

**Cause.** The still picture was decoded from the replay's frames, so it had the replay's limits. It was also refused above the encoders' size, and never made for upper spatial layers.

**Fix.** The frames for the still picture are kept apart. Beyond 4 MiB or 1,500 frames, a background worker decodes them and keeps its decoder. A large picture is scaled down. A composite or transcode that still
lacks a screen's announced last frame after 2.5 s reports the source as undecodable, which flags its tile and the recording.

| Option | Outcome |
|---|---|
| A larger cache | It only moves the limit. |
| A keyframe request at the limit | The senders in question ignore it, and it stalls the others on slow links. |
| Decode every screen | Browsers with the SDK would pay for it and gain nothing. |
| **Decode unless the sender has answered a request, and has never ignored one or paused** | Built |

**Cost.** Up to 8 MiB per screen layer instead of 1 MiB, and a background decoder for such senders. These decoders share 1 GiB beyond 32 MiB each. Their CPU time was not measured.

**Still open.** An exempt sender that sends over 8 MiB or 3,000 frames and then pauses for the first time has no still picture, nor has one whose frames are undecodable. A forwarded viewer gets no flag for that.

**Tests.** `whep_static_screen.test.js`, `StaticScreenPathTest.ShowsTheLastSlideAfterAnyNumberOfBytesSinceTheKeyframe`, `StillPictureTest.ScalesAPictureThatExceedsTheEncoders` and
`SoftwareEncoderTest.ReportsAStaticPictureThatDoesNotArrive`.
