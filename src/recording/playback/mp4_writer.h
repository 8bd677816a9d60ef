#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "recording/playback/video_ticks.h"

namespace ronde {

// Fragmented MP4 (ISO/IEC 14496-12) with one H.264 and one Opus track. A file is the initialization segment
// followed by media segments.

struct Mp4VideoSample {
  VideoTicks time{};
  ByteView access_unit;  // Annex B. A keyframe includes its parameter sets.
  bool is_keyframe = false;
};

struct Mp4Fragment {
  // Increases from one fragment to the next.
  uint32_t sequence_number = 0;
  // In increasing time. The last one lasts until `video_end_time`.
  std::vector<Mp4VideoSample> video_samples;
  VideoTicks video_end_time{};
  TimeDelta audio_start_time{};
  // Consecutive, and kAudioPacketDuration each.
  std::vector<ByteView> audio_packets;
};

// `keyframe` is a valid access unit that describes the video track; each keyframe of a fragment may replace
// its parameter sets.
Bytes WriteMp4InitializationSegment(ByteView keyframe);
Bytes WriteMp4MediaSegment(const Mp4Fragment& fragment);

}  // namespace ronde
