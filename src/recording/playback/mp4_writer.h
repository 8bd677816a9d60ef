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

// The segment index (section 8.16.3) that follows the initialization segment of a whole file. Without it, a
// player reads each media segment to learn the duration. Its size is known in advance, so that a writer can
// reserve its place.
class Mp4SeekIndex {
 public:
  explicit Mp4SeekIndex(size_t max_segment_count);

  // Takes the next result of `WriteMp4MediaSegment`, which other boxes may follow.
  void AddMediaSegment(ByteView media_segment);
  // For other boxes after the last media segment. A player trusts only an index that covers the whole file.
  void AddTrailingBytes(size_t byte_count);
  Bytes WriteBoxes() const;

 private:
  struct Reference {
    uint64_t size = 0;
    uint32_t duration = 0;
    size_t segment_count = 0;
  };

  const size_t segments_per_reference_;
  const size_t max_reference_count_;
  std::vector<Reference> references_;
};

}  // namespace ronde
