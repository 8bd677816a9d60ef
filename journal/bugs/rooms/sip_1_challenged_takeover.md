# SIP-1: a PBX that had called challenged the takeover, which ended the call

Found by a model that read the code against RFC 3261.

**Cause.** Only a dialog that the node had started answered challenges, because any caller could otherwise get a digest of the trunk's password. A relayed request answered none after the handover.

**Fix.** The record says whether a trunk has started the dialog: the INVITE's source, and each hop in its Via headers, must be a trunk or the outbound proxy. The source alone would give a digest to every caller behind a listed proxy.
Relays answer challenges too, and the successor continues after the sequence numbers that the relay has used.

**Tests.** `SipTakeoverTest.AnswersTheChallengesOfAPbxThatHasCalled`, `CallerBehindATrunkGetsNoDigest` and `DialPolicyTest`.

**Cost.** One appended field each in the record and in `room.relay`. A listed proxy that hides its callers' Via headers counts as their origin.
