# AUDIO-4: stalled speech that arrived during a writer's failover was lost (partly fixed)

Found while fixing [FIX-16](fix_16_crash_after_stall.md). The gap covered the arrival of the packets, not their own time.

**Cause.** Edges kept no audio, so a burst that no writer received was gone.

**Fix.** An edge keeps its packets until the writer reports them. A new writer reads those that were stalled, and saves them as late audio. Playback no longer counts gaps
towards the 5 s that late audio reaches back.

**Rejected.** Reports only for late audio: the edge could then not tell a stall from the end of a lasting delay, whose packets the mix already has.

**Measured** on four real nodes, one run each, after a stall of 4 s. No packet was saved twice.

| The writer is | Speech missing outside the gap, before | After |
|---|---|---|
| Killed 50 ms before the burst | 3.68 s | 0.04 s |
| Paused 50 ms before it | 3.68 s | 0 |
| Killed 150 ms after it | 0 | 0 |

**Cost.** Two messages per second from a writer to each edge, and one per frame while it writes late audio. An edge holds 0.5 s of a recorded call's audio. After a writer's end,
it holds up to 10 s or 1 MiB, for 10 minutes. An edge of 0.2.0 keeps nothing, and counts the requests as unhandled messages.

**Tests.** `RecordingAudioTest.KeepsStalledSpeechThatArrivesBetweenTwoWriters` and the four after it, and `LateAudioTest.PlaysBeforeALongGap`.

**Open.** No writer reads the packets if the recording stops during the failover, or if their edge fails or loses its last participant
(expected failure: `KeepsStalledSpeechOfSpeakerWhoLeavesBetweenTwoWriters`).
