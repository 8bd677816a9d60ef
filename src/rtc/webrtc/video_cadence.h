#pragma once

#include <algorithm>

#include "base/units.h"

namespace ronde {

// Predicts a connection's next video message from the mean interval between the recent ones.
class VideoCadence {
 public:
  void RecordMessage(Timestamp now) {
    mean_interval_ += (std::min(now - last_time_, kMaxInterval) - mean_interval_) / kSmoothingCount;
    last_time_ = now;
  }

  bool ExpectsMessageBy(Timestamp time) const {
    return time - last_time_ >= mean_interval_ && time - last_time_ < kMaxInterval;
  }

 private:
  // After this time the video counts as paused.
  static constexpr TimeDelta kMaxInterval = 50ms;
  static constexpr int kSmoothingCount = 8;

  Timestamp last_time_;
  TimeDelta mean_interval_ = kMaxInterval;
};

}  // namespace ronde
