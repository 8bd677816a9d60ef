#pragma once

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace ronde {

// A leaky bucket that lets packets leave in bursts of `kBurstDuration` at the pacing rate.
class Pacer {
 public:
  static constexpr TimeDelta kBurstDuration = 5ms;

  explicit Pacer(DataRate rate) { SetRate(rate); }

  void SetRate(DataRate rate) {
    RONDE_CHECK(rate > DataRate());
    rate_ = rate;
  }
  DataRate GetRate() const { return rate_; }

  bool CanSend(Timestamp now) const { return drain_time_ < now + kBurstDuration; }
  void RecordPacket(size_t ip_size, Timestamp now) {
    drain_time_ = std::max(drain_time_, now) + rate_.GetTransmissionTime(static_cast<int64_t>(ip_size));
  }
  // When the bytes sent so far have drained.
  Timestamp GetNextBurstTime() const { return drain_time_; }

 private:
  DataRate rate_;
  Timestamp drain_time_;
};

}  // namespace ronde
