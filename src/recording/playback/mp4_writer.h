#pragma once

#include <array>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "recording/playback/video_ticks.h"

namespace ronde {

// A 20 ms CELT frame with the silence flag (RFC 6716, section 4.3).
inline constexpr std::array<uint8_t, 3> kOpusSilence = {0xf8, 0xff, 0xfe};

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
