#pragma once

#include "recording/model/segment.h"
#include "recording/playback/video_ticks.h"

namespace ronde {

// The MP4 files that a playlist names. Times are on the playback timeline. These functions are thread-safe.
// The first call for an initialization segment or a gap encodes a picture, so run them on a worker thread.

Bytes CreateInitializationSegment();
// Silence fills the time for which the segment has no audio packet. Fails if it has more frames than ticks.
Result<Bytes> CreateMediaSegment(const Segment& segment, TimeDelta start_time, TickRange video_ticks);
// Silence, and a picture that names the gap.
Bytes CreateGapSegment(TimeDelta start_time, TimeDelta duration, TickRange video_ticks);

}  // namespace ronde
