#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "media/model/source.h"

namespace ronde::tools {

// Computes the `positions` of a resume from RTP timestamps and `slot_timing` messages; see
// docs/integrate/protocol.md.
class PositionTracker {
 public:
  // Only the sources with the most recent frames are kept.
  static constexpr size_t kMaxSourceCount = 32;

  // A timing and the frames that it covers may arrive in either order.
  void AddTiming(SourceId source, int track_index, uint32_t rtp_timestamp, FramePosition position);
  void AddFrame(SourceId source, int track_index, uint32_t rtp_timestamp);
  // Keeps the positions and discards the timings, which are valid for one connection.
  void ResetTimings();

  // Returns the position of the last frame from each source.
  std::map<SourceId, FramePosition> GetPositions() const;

 private:
  struct SlotTime {
    int track_index = 0;
    uint32_t rtp_timestamp = 0;
  };
  struct Timing {
    SlotTime slot_time;
    FramePosition position;
  };
  struct Source {
    std::deque<Timing> timings;
    std::optional<SlotTime> last_frame;
    std::optional<FramePosition> earlier_position;  // From earlier connections.
    uint64_t last_update_number = 0;
  };

  Source& UpdateSource(SourceId source_id);
  static std::optional<FramePosition> ComputePosition(const Source& source);

  std::map<SourceId, Source> sources_;
  uint64_t update_count_ = 0;
};

}  // namespace ronde::tools
