#pragma once

#include <optional>

#include "media/model/source.h"

namespace ronde {

// The 90 kHz RTP timeline of one video receive slot. It follows the capture times of the slot's source,
// and steps forward by the elapsed time when the source or its generation changes.
class ReceiveSlotClock {
 public:
  struct Tick {
    uint32_t rtp_timestamp = 0;
    // True if the offset between capture time and RTP timestamp was set with this frame: after each change,
    // and once an hour.
    bool has_new_offset = false;
  };

  // For one source, `position` must increase strictly.
  Tick AdvanceClock(SourceId source, FramePosition position, Timestamp now);

 private:
  std::optional<SourceId> source_;
  FramePosition last_position_;
  Timestamp last_frame_time_;
  // The capture time and the unwrapped RTP timestamp of the frame that set the offset.
  CaptureTime base_capture_time_;
  int64_t base_ticks_ = 0;
  int64_t last_ticks_ = 0;
};

}  // namespace ronde
