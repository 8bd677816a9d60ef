#pragma once

#include "recording/model/segment.h"
#include "recording/playback/playlist.h"

namespace ronde {

// The MP4 files that a playlist names. Times are on the playback timeline. These functions are thread-safe.
// The first call for an initialization segment or a gap encodes a picture, so run them on a worker thread.

Bytes CreateInitializationSegment();
// Returns where the audio of the entry with `predecessor` starts. `segment` is that predecessor, or empty if
// it is lost.
TimeDelta FindAudioStartTime(const AudioPredecessor& predecessor, const Segment& segment);
// Silence fills the time for which the segment has no audio packet. Fails if it has more frames than ticks.
Result<Bytes> CreateMediaSegment(const Segment& segment, TimeDelta start_time, TickRange video_ticks,
                                 std::optional<TimeDelta> audio_start_time = {});
// Silence, and a picture that names the gap.
Bytes CreateGapSegment(TimeDelta start_time, TimeDelta duration, TickRange video_ticks,
                       std::optional<TimeDelta> audio_start_time = {});

}  // namespace ronde
