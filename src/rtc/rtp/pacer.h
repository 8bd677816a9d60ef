#pragma once

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace ronde {

// A leaky bucket that lets packets leave in bursts of `burst_duration` at the pacing rate.
class Pacer {
 public:
  Pacer(DataRate rate, TimeDelta burst_duration) : burst_duration_(burst_duration) { SetRate(rate); }

  void SetRate(DataRate rate) {
    RONDE_CHECK(rate > DataRate());
    rate_ = rate;
  }
  DataRate GetRate() const { return rate_; }

  bool CanSend(Timestamp now) const { return drain_time_ < now + burst_duration_; }
  void RecordPacket(size_t ip_size, Timestamp now) {
    drain_time_ = std::max(drain_time_, now) + rate_.GetTransmissionTime(static_cast<int64_t>(ip_size));
  }
  void PauseUntil(Timestamp time) { drain_time_ = std::max(drain_time_, time + burst_duration_); }
  // When a burst of `kMinBurstDuration` may leave.
  Timestamp GetNextBurstTime() const {
    return drain_time_ - (burst_duration_ - std::min(burst_duration_, kMinBurstDuration));
  }

 private:
  static constexpr TimeDelta kMinBurstDuration = 5ms;

  TimeDelta burst_duration_;
  DataRate rate_;
  Timestamp drain_time_;
};

}  // namespace ronde
