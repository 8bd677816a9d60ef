#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace ronde {

// The longest supported round trip between two cells. It is assumed until a path is measured.
inline constexpr TimeDelta kMaxRemoteRoundTrip = 300ms;

// The round trip of a path without its queues and retransmissions: the lowest of the recent samples.
class RoundTripEstimator {
 public:
  // `ack_delay` is from the first transmission of some data to its acknowledgement.
  void AddSample(TimeDelta ack_delay) {
    current_minimum_ = std::min(current_minimum_, ack_delay);
    if (++sample_count_ % kWindowSampleCount == 0)
      previous_minimum_ = std::exchange(current_minimum_, kMaxRemoteRoundTrip);
  }
  TimeDelta GetRoundTrip() const { return std::min(current_minimum_, previous_minimum_); }

 private:
  // A route that has become longer shows after one to two windows.
  static constexpr uint64_t kWindowSampleCount = 16;

  TimeDelta current_minimum_ = kMaxRemoteRoundTrip;
  TimeDelta previous_minimum_ = kMaxRemoteRoundTrip;
  uint64_t sample_count_ = 0;
};

}  // namespace ronde
