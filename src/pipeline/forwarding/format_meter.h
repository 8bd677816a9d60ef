#pragma once

#include <array>
#include <optional>

#include "media/model/source.h"

namespace ronde {

// Measures the format of one video layer, for a sender that cannot declare it.
class FormatMeter {
 public:
  // Holds a keyframe of a typical broadcast encoder, whose size would otherwise distort the bitrate.
  static constexpr TimeDelta kWindow = 2s;

  // Returns true if it has changed `format`. The bitrate is the highest of the recent windows. Each change
  // reaches every edge of the call, so small ones are ignored.
  bool UpdateFormat(const Frame& frame, VideoFormat& format);

 private:
  void FinishWindow(TimeDelta duration, VideoFormat& format);

  std::optional<CaptureTime> window_start_time_;
  int64_t byte_count_ = 0;
  int64_t frame_count_ = 0;
  std::array<DataRate, 3> recent_bitrates_{};
  size_t window_count_ = 0;
};

}  // namespace ronde
