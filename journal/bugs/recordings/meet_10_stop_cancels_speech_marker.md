# MEET-10, MEET-11: a stop, a reload or a restart cancelled the marker of a failed node's speech

**Found by** a model tester, on real processes.

**Symptom.** A participant first spoke while etcd was down, and the call's only node then failed. After a stop, an end, a reload, a resume and leave, or a quick restart of that node, 300 of 300 heard packets were missing, with no speech gap and `health: ok`.

**Cause.** The successor inferred a failed edge 0.8 s after the takeover, from the sessions that were still open, and only while the recording was active.

**Fix.** The edge is [listed in the call's head](../../decisions/speech_coverage.md) from its join or the start on. Only its confirmation or a marker removes it.

**Test.** `LostFirstSpeechTest`, one case per trigger.
