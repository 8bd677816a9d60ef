# SPEECH-4: a forbidden microphone on a standby caused a speech gap

Found by a model tester, as a regression of holding a standby's speech. A viewer sent audio on her standby connection, and the recording became `incomplete`.

**Cause.** The standby held audio without a check of permissions or mutes, and marked it after 1 s.

**Fix.** It holds nothing that the call's settings forbid, marks nothing while the call's state shows a disabled microphone, and saves nothing if `switch` disables it.

**Tests.** `SecondConnectionSpeechTest.HostMuteLeavesNoGapThroughAStandby` and `DisabledMicrophoneLeavesNoGapThroughAStandby`

**What remains.** A client that mutes itself but sends on its standby still gets a gap if the state does not list it and another microphone is enabled.

**The SDK's case (SPEECH-4b).** It applied a mute during a handover to the previous connection only. It now disables the source on both, which also keeps muted speech from the call between `commit` and the next `source` message.
