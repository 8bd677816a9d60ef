#pragma once

#include <array>
#include <optional>

#include "media/model/frame.h"

namespace ronde {

// Measures the mean bitrate of one layer of a screen share. Slides need a small part of the rate that their
// sender declares, which is the limit for moving pictures.
class ScreenRateMeter {
 public:
  void AddFrame(const Frame& frame);
  // Call several times a second while the layer is being sent. Returns true if `GetBitrate` has changed.
  bool UpdateBitrate(DataRate declared_bitrate, Timestamp now);
  // Call instead while the layer is paused.
  void DiscardInterval();

  // Empty until measured, and if the layer needs about its declared rate. Each change reaches every edge of
  // the call, so it is rounded up to a coarse scale, and falls only by two steps or more.
  std::optional<DataRate> GetBitrate() const { return bitrate_; }

 private:
  struct Interval {
    int64_t byte_count = 0;
    TimeDelta duration{};
  };

  // A longer history averages over more slides, and notices the start of a video later.
  std::array<Interval, 8> intervals_{};
  size_t interval_count_ = 0;
  std::optional<Timestamp> interval_start_time_;
  int64_t byte_count_ = 0;
  // Keyframes alone show only how often they were requested.
  bool has_delta_frame_ = false;
  int64_t keyframe_size_ = 0;
  std::optional<DataRate> bitrate_;
  Timestamp min_decrease_time_;
};

}  // namespace ronde
