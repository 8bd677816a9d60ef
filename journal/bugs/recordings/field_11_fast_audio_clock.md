# FIELD-11: a phone with a fast RTP clock was not recorded

Found by a model tester. A G.722 phone counted at 16 kHz. Listeners heard it, and the recording was silent.

**Cause.** A speaker's first packets wait until their transit time stops falling, which it never did. They were then counted back to before the start.

**Fix.** `TimestampScaler` corrects the clock for all consumers. The assembler also stops waiting once the packets lead by over 6 s, which covers a sender that is really too fast. See [discarded_speech.md](../../decisions/discarded_speech.md).

**Test.** `AudioIngressTest.ScalesTheTimestampsOfAFastRtpClock`, `TrackAssemblerTest.KeepsTheSpeechOfASenderThatIsFasterThanRealTime`

**Cost.** The first five packets keep their false pauses, so they are placed early, and are omitted if that is before the start.
