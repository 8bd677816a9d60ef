# A handover from a slow node lost speech without a marker

Found by the simulator's speech check, once its media socket had the queue of a real one.

**Cause.** A client closes its previous WebSocket at the commit. On a slow node that close overtook up to 0.45 s of speech in the media socket's queue, which then had no session.

**Fix.** If the client was offered a move, and its last audio packet has waited over 10 ms, the session outlasts the close by 0.5 s.

**Rejected.** Keeping every session that long would send video to a closed peer in each drain, also on a link that cannot carry it twice.

**Test.** `tests/faults/regressions/drain_of_slow_node.toml` had 76 to 94 violations with seeds 1 to 3, and has none.

**Cost.** Such a client's departure from its previous node is reported 0.5 s later.

**What remains.** With `factor = 18` and seed 3, speech is still missing without a marker. The likely cause, not confirmed, is that the socket drops audio that has waited 0.45 s, which no session learns of.
A model tester later confirmed that on real processes: see [RELOC-4](reloc_4_stale_speech.md).
