# OPEN-65: the node ignored limits in a peer's SDP

Found by a model that read the code against the RFCs.

**Cause.** Only the bandwidth and the H.264 parameters of video were read.

**Fix.** `a=ptime`, `a=maxptime`, `maxaveragebitrate`, the `b=` lines of audio, `b=RS` with `b=RR`, `a=framerate` and `a=imageattr` are honoured. `AudioLimiter` splits G.711 and G.722, and encodes Opus again, because the mix is shared. Refusing such rooms would have ended calls that work today. [What remains](../../decisions/sip_deviations.md).

**Test.** `SipDialogRulesTest.KeepsTheAudioLimitsOfTheRoom`, `SendsNoRtcpToARoomWithoutBandwidthForIt` and three cases of `SipSdpTest`. All failed without the fix.

**Cost.** One Opus decode and encode per limited room, which was not measured.
