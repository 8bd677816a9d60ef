#pragma once

#include <deque>

#include "base/io/timer.h"

namespace ronde {

// Tells whether a rendition is below its frame rate, from the pictures for which its node had no time.
class MissedPictureMonitor {
 public:
  // `on_change` runs when `IsRateReduced` changes.
  MissedPictureMonitor(Scheduler& scheduler, int frame_rate, std::function<void()> on_change);

  void AddMissedPictures(int64_t count);
  void AddEncodedPicture() { consecutive_count_ = 0; }
  bool IsRateReduced() const { return recovery_timer_.IsRunning(); }

 private:
  Scheduler& scheduler_;
  const int frame_rate_;
  const std::function<void()> on_change_;
  int64_t consecutive_count_ = 0;
  std::deque<Timestamp> miss_times_;
  Timer recovery_timer_;
};

}  // namespace ronde
