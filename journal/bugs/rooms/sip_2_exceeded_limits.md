# SIP-2: the node exceeded limits of a room's SDP with a warning

Found by a model that read the code against RFC 3264.

**Cause.** The smallest rung counted as fitting any limit, and G.711 was sent at any `b=`.

**Fix.** If 160 x 90 at 15 frames/s exceeds a limit, the answer promises no video and names the cause. Audio without Opus below 64 kbps is rejected with its cause, so that a gateway can offer again.

**Tests.** `SipSdpTest.PromisesNoVideoIfTheSmallestRungExceedsALimit` and `NamesTheAudioLimitsThatItCannotKeep`.

**Cost.** A gateway that adds G.711 to a mobile phone's offer and keeps its `b=AS` now gets 488.

**What remains.** Slides keep their sender's frame rate, also above a stated limit of 5 or more. A room decodes no stream without its temporal layers, so a lower rate needs another rendition.
