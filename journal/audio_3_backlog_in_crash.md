# AUDIO-3: a writer's crash lost the backlog of a lasting delay (partly fixed)

Found while fixing [FIX-16](fix_16_crash_after_stall.md).

**Cause.** The backlog existed only in the writer's mixer.

**Fix.** The writer reports a backlog as unwritten, so the speaker's edge [keeps it](audio_4_stall_during_failover.md). The successor saves it at its own time, over the preceding speech, as a stop does.

**Measured** on four real nodes. A delay of 3 s ended 200 ms before the writer was killed. 1.16 s of speech were missing outside the gap, and now 0.06 s are.

**Cost.** One message per frame and edge during a backlog. Up to one frame's audio can be saved twice.

**Test.** `RecordingAudioTest.SuccessorSavesTheBacklogOfAWriterThatIsCutOff`.

**Open.** A speaker on the writer's node, as in most small calls, has no other copy. That needs the backlog in the unsaved tail, which was not built. The catch-up and the overlap remain: the delay
left more speech than there is time up to the stop.
