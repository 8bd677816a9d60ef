# RELOC-4 (SPEECH-5): a saturated node dropped recorded speech without a marker

Suspected from a simulation, and shown on real processes by a model tester: up to 17 packets per speaker were missing, with `health` = `ok`. 0.3.0 has it too.

**Cause.** `StaleMediaFilter` dropped audio that had waited 450 ms in the media socket, before any session saw it.

**Fix.**

- The filter keeps RTP packets of up to 300 bytes at any age, so the speech is saved.
- A moving client's session outlasts its close by the queue's delay plus 0.5 s, since the queue is no longer bounded by 0.45 s.
- The socket can still overflow, and the filter takes larger audio packets for video. So a session marks a speech gap where audio packets are missing from a queue of over 250 ms.

**Rejected on paper.** Marking all of a node's recordings whenever the filter drops something loses speech that can be saved, and marks calls that lost nothing.

**Tests.** `StaleMediaFilterTest.KeepsAudioOfAnyAge`, `LongInputQueueTest.MarksTheSpeechThatIsMissingFromIt`.

**Cost.** A saturated node decrypts all audio, so its queue can exceed 450 ms. Loss in the network during a queue of over 250 ms is marked too.
These simulations use the calls of `drain_of_slow_node.toml`, with a slowdown of 3 s and no drain. Each cell has seeds 1 and 3, before and after.

| Slowdown | `audio_served_share` | `resume` violations |
|---|---|---|
| All five nodes, factor 40 | 0.942, 0.922; 0.996, 0.996 | None |
| All five nodes, factor 60 | 0.815, 0.820; 0.990, 0.997 | None |
| One node, factor 40 | 0.982, 0.967; 0.982, 0.973 | 0, 11; 0, 3 |
| One node, factor 60 | 0.974, 0.978; 0.974, 0.978 | None |
| One node, factor 90 | 0.966, 0.978; 0.960, 0.984 | 2, 0; 12, 3 |

**What remains, from reading.** The marker needs a later packet of the same connection. Audio packets of over 300 bytes, or those of an overflow, stay unmarked if they are the last before a mute, a move or the stop.
