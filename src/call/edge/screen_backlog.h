#pragma once

#include <algorithm>

#include "base/units.h"

namespace ronde {

// Predicts when a slow downlink will have carried the screen frames that were sent to it. A screen is
// budgeted by its mean rate, so each new slide exceeds the budget for a second or two.
class ScreenBacklog {
 public:
  enum class Level : uint8_t {
    kLow,
    // Cameras drop their upper temporal layers, so that the slide arrives sooner.
    kHigh,
    // Slides follow each other faster than the link carries them. The screen stops until the backlog is gone,
    // and then restarts from a keyframe of the current slide.
    kOverflow,
  };

  // `rate` is the payload rate that the link has for all video.
  void SetRate(DataRate rate) { rate_ = rate; }

  // For a camera's frame, which overtakes the backlog. Its real size counts, since a camera's temporal layers
  // may exceed their budget.
  void AddOtherFrame(size_t size, Timestamp now) {
    if (now < drain_time_) drain_time_ += rate_.GetTransmissionTime(static_cast<int64_t>(size));
  }

  // Returns true if the level has risen.
  bool AddFrame(size_t size, Timestamp now) {
    const Level previous_level = GetLevel(now);
    // A single frame is no overflow, however large: its replacement would be as large.
    const bool is_overflow = drain_time_ - now > kMaxBacklog && size > kMaxIgnoredSize;
    drain_time_ = std::max(drain_time_, now) + rate_.GetTransmissionTime(static_cast<int64_t>(size));
    if (is_overflow || previous_level == Level::kOverflow) {
      level_ = Level::kOverflow;
    } else {
      level_ = drain_time_ - now > kMinBacklog ? Level::kHigh : previous_level;
    }
    return level_ > previous_level;
  }

  Level GetLevel(Timestamp now) const { return now < drain_time_ ? level_ : Level::kLow; }
  Timestamp GetDrainTime() const { return drain_time_; }

 private:
  // The frames that refine a slide stay below this.
  static constexpr TimeDelta kMinBacklog = 300ms;
  // A longer limit skips fewer slides, and shows them later.
  static constexpr TimeDelta kMaxBacklog = 3s;
  // Of a frame that repeats a still picture.
  static constexpr size_t kMaxIgnoredSize = 2000;

  DataRate rate_;
  Timestamp drain_time_;
  Level level_ = Level::kLow;
};

}  // namespace ronde
