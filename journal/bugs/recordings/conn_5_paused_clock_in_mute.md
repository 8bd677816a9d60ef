# CONN-5 to CONN-8, CONN-10, CONN-11: a mute shifted the later speech

Found by a model tester. After a mute in the SDK, the feed's times were early, a crash lost 5 s, speech was recorded inside the mute, and listeners played it late or, after a move, not at all.

**Cause.** Chromium's RTP clock stands still while the sender has no track. Every later packet looked delayed by the mute, and lip sync took the outdated sender report for a lag.

**Fix.** The edge knows of the mute, so `AudioIngress` adds the missing time to the later packets. Lip sync ignores the microphone until a new report is due.

**Test.** `AudioIngressTest.KeepsTheDurationOfAMuteWhetherOrNotTheRtpClockPauses`, `AudioFeedTest.KeepsTheCaptureTimesOfASpeakerWhoseRtpClockPausesInAMute`

**Cost.** Lip sync keeps its last value for 7.5 s after an unmute. A clock that pauses without a signalled mute is treated as before.
