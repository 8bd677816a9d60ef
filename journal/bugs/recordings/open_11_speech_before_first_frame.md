# OPEN-11, OPEN-12, OPEN-30, OPEN-36: what playback still omits or shifts (open)

Found by a model tester, from reading.

**OPEN-11 is reproduced.** Speech between the start and the first frame, at most 0.5 s, is saved but not played (`DiscardedSpeechTest.PlaysTheSpeechBetweenTheStartAndTheFirstFrame`, an expected failure).
Three fixes were worked out on paper, and none was built:

| Option | Objection |
|---|---|
| A `no_video` gap for any lead | Nearly every recording with an open microphone would start with the gap picture, and list a gap. |
| An earlier origin of the playlist alone | The documented position in the file, counted from the first entry's start, would be wrong. |
| The first writer stores an earlier start for its first segment | The best one: old recordings and live playlists keep their origin. `missing_frame_count`, `time_offset_us` and the checker's frame times must all follow it. |

A fourth microphone below the speech level, and a ninth simultaneous speaker in the mix, stay documented limits. That speaker's track is complete.

**OPEN-12, OPEN-30 and OPEN-36 were not attempted.** A hole of up to 150 ms shows only in `missing_frame_count`. Speech that is delayed from its first packet has the arrival times of speech
that is on time. Of OPEN-30, only the wait in the transport between cells was fixed ([REGION-16](region_16_delayed_batch.md)).
