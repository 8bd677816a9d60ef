#pragma once

#include "base/units.h"

namespace ronde {

// Tells a thread that cannot keep up with a socket which datagrams to drop before it spends work on them. The
// backlog of a pause is not dropped: that thread catches up within kCatchUpTime.
class StaleInputFilter {
 public:
  // A higher value drops less, and lets a slow node's queue grow beyond the lifetime of a relayed frame.
  static constexpr TimeDelta kMaxAge = 100ms;
  static constexpr TimeDelta kCatchUpTime = 250ms;

  // Call for each datagram.
  bool ShouldDrop(Timestamp arrival_time, Timestamp now) {
    const TimeDelta age = now - arrival_time;
    if (age < kMaxAge / 2) drop_start_time_ = Timestamp::max();
    if (age <= kMaxAge) return false;
    if (drop_start_time_ == Timestamp::max()) drop_start_time_ = now + kCatchUpTime;
    return now >= drop_start_time_;
  }

 private:
  Timestamp drop_start_time_ = Timestamp::max();
};

}  // namespace ronde
