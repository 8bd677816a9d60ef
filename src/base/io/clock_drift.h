#pragma once

#include <algorithm>
#include <utility>

#include "base/io/scheduler.h"

namespace ronde {

// Measures what the wall clock gains on the monotonic clock by a slew, by drift and by small steps. A media
// timeline that applies the result stays aligned with the timelines that start later or on other nodes.
class ClockDrift {
 public:
  // `scheduler` must outlive this object.
  explicit ClockDrift(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns `step` or `-step` if the timeline is that far behind or ahead, and otherwise zero. The results
  // change the timeline's rate by at most 1%. Call it at least once per second.
  TimeDelta TakeCorrection(TimeDelta step) {
    const TimeDelta change = ReadOffset() - offset_;
    offset_ += change;
    if (std::chrono::abs(change) <= kMaxFollowedStep) drift_ += change;
    const Timestamp now = scheduler_.GetNow();
    if (std::chrono::abs(drift_) < step || now - correction_time_ < step * kRateDivisor) return {};
    correction_time_ = now;
    const TimeDelta correction = std::clamp(drift_, -step, step);
    drift_ -= correction;
    return correction;
  }

 private:
  // A timeline ignores a larger step, and so keeps its length.
  static constexpr TimeDelta kMaxFollowedStep = 2s;
  // Twice as fast as the slew of the cluster clock.
  static constexpr int kRateDivisor = 100;

  TimeDelta ReadOffset() const {
    return scheduler_.GetWallTime().time_since_epoch() - scheduler_.GetNow().time_since_epoch();
  }

  const Scheduler& scheduler_;
  TimeDelta offset_ = ReadOffset();
  TimeDelta drift_{};
  Timestamp correction_time_ = scheduler_.GetNow();
};

}  // namespace ronde
