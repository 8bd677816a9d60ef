# OPEN-11, OPEN-12, OPEN-30, OPEN-36: what playback omitted or shifts (OPEN-11 is fixed)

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

## The fix of OPEN-11

**Cause.** Playback began with the first frame and ended with the last, and speech within 0.5 s of either got no gap.

**Fix.** The reader starts the first segment with the recording, or 0.5 s before its first frame, and holds that frame. `time_offset_us` is then negative, so positions still count from the first entry.
Playback also holds the last frame until the saved speech ends. The checker's exception for the first 0.5 s is deleted.

| Option | Result |
|---|---|
| The writer stores an earlier start | Rejected: the segment index has no room for the lead, so it would count as missing frames. |
| A lead that starts with the first track ledger | Rejected: a ledger that is committed late would move the origin of a live playlist, and change a listed segment. |
| A longer last segment in the API | Rejected: that segment is listed as saved before the speech ends. Only the playlist has the tail. |

**Tests.** `SpeechMarginTest`, and `DiscardedSpeechTest.PlaysTheSpeechBetweenTheStartAndTheFirstFrame`. `--random-faults --seed 7107` passes now.

**Cost.** The record has a new flag, so that earlier recordings keep their timelines. A recording that has waited for its meeting starts with 0.5 s of a still picture.

## OPEN-12 stays open

`SegmentAssemblerTest.KnownIssueMarksThePositionOfAShortHole` reproduces it. Two fixes were examined, and neither was built. A gap can lie only between segments, so each skipped picture would cost an overloaded
encoder a keyframe. A list of holes per segment does not fit the 64-byte index entry, from which timelines are listed. The exported file's timestamps do show each hole.
