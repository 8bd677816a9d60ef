# SPEECH-2: a stall at an unmute was taken for a paused clock

Found by a model tester, as a regression of the fix of CONN-5. After a mute of 1 s and a stall of 3 s, the speech was recorded 3 s late.

**Cause.** `AudioIngress` compared the step of the timestamps with the first packet's delay, so any stall longer than the mute counted as a pause.

**Fix.** It also compares the timestamps with the duration between the two `source` messages. A clock that has counted over half of that has not paused.

**Test.** `AudioIngressTest.KeepsTheTimesOfARunningClockIfTheUplinkStallsAtAnUnmute`

**What remains.** The first packet still decides, so the speech is late if the stall also delays the unmute's message by more than the mute, or if the clock did pause.
Deciding from the end of the burst would mean holding packets at each unmute.
