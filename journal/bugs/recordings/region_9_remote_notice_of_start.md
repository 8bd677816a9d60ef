# REGION-9: a remote edge saved nothing until it heard of the start

Found by a model tester. A cut of 1.8 s at the start lost that speech without a marker.

**Cause.** `SpeechForwarder` queued packets only once it knew the recording.

**Fix.** It sends its `HeldSpeech`, and the home's clock decides what follows the start.

**Test.** `RemoteSpeechTest.IsSavedOrMarkedIfACutDelaysTheNoticeOfTheStart`, `IsCompleteFromTheStartWithoutAFault`

**Cost.** Up to 2 s of packets cross the link at each start. Speech from one transit time before the start can be saved. `ForwardedPacket` has two more fields.
