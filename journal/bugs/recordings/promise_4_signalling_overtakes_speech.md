# PROMISE-4: a mute, a leave or a resume discarded the speech in a slow node's queue

Found by a model tester. Up to 1.2 s were missing without a marker.

**Cause.** The WebSocket is read while the media socket has a backlog. Only a client that the node had told to move was awaited (RELOC-4).

**Fix.**

- A packet that reached the host before the `source` message is recorded. Listeners do not get it, and an audio feed gets a gap.
- A connection that has ended stays while its packets come from a queue of over 40 ms, for at most 2 s. Whatever may remain then is marked. A leave keeps its own time.
- SIP has no such wait, and a mute's exact time is unknown there, so those packets are marked.

**Rejected on paper.** A marker at each end after a pause would make recordings incomplete that have lost nothing.

**Tests.** `OvertakenSpeechTest`

**Cost.** A connection whose last audio packet is 40 ms to 2 s old ends 40 ms later, since no packet has shown the queue directly after a pause.

**What remains, from reading.** A SIP BYE that is read after a pause, before any of that device's packets, leaves no marker.
