#pragma once

#include "recording/model/track_segment.h"

namespace ronde {

// The mix of an interval depends on the packets from this long before it to this long after it. Consecutive
// intervals therefore join, although each is mixed on its own.
inline constexpr TimeDelta kSpeechLookback = 1s;
inline constexpr TimeDelta kSpeechLookahead = 120ms;

// Returns `packet_count` consecutive Opus packets from `start_time` on. A lone speaker's packets pass
// unchanged.
std::vector<Bytes> MixSpeech(const SpeechTracks& tracks, CaptureTime start_time, size_t packet_count);

}  // namespace ronde
