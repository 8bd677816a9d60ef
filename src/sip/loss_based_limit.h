#pragma once

#include <optional>

#include "base/units.h"

namespace ronde {

// Limits the payload rate to a peer whose only congestion signal is the loss in its receiver reports. Such a
// peer cannot be probed, so the limit expires, after a time that doubles while the congestion returns.
class LossBasedLimit {
 public:
  void RecordSentBytes(int64_t byte_count, Timestamp now);
  void HandleReport(double loss_share, Timestamp now);
  std::optional<DataRate> GetLimit(Timestamp now) const { return now < expiry_time_ ? limit_ : std::nullopt; }

 private:
  // Since the previous report.
  std::optional<Timestamp> interval_start_time_;
  int64_t sent_byte_count_ = 0;
  std::optional<DataRate> limit_;
  Timestamp expiry_time_;
  Timestamp settle_time_;
  TimeDelta limit_duration_{};
};

}  // namespace ronde
