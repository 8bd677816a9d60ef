#pragma once

#include "recording/segment.h"

namespace ronde {

// The MP4 files that a playlist names. Times are on the playback timeline. These functions are thread-safe.
// The first call for an initialization segment or a gap encodes a picture, so run them on a worker thread.

Bytes CreateInitializationSegment();
// Silence fills the time for which the segment has no audio packet.
Result<Bytes> CreateMediaSegment(const Segment& segment, TimeDelta start_time);
// Silence, and a picture that names the gap. `duration` is positive.
Bytes CreateGapSegment(TimeDelta start_time, TimeDelta duration);

}  // namespace ronde
