#pragma once

#include <optional>

#include "base/io/resource_usage.h"

namespace ronde {

// Estimates the rate of the node's outgoing link from the times in which it had a queue. Keyframes cause
// those well before the link is full.
class LinkCapacity {
 public:
  // `configured_rate` is an upper bound, for a limit that is enforced outside the machine.
  explicit LinkCapacity(std::optional<DataRate> configured_rate) : configured_rate_(configured_rate) {}

  void AddSample(const LinkUsage& usage, TimeDelta interval);
  // Absent while nothing has limited the link.
  std::optional<DataRate> GetRate() const;

 private:
  const std::optional<DataRate> configured_rate_;
  std::optional<DataRate> estimate_;
  DataRate measured_estimate_;  // At the last backlog.
  TimeDelta backlogged_time_{};
  uint64_t backlogged_bytes_ = 0;
  TimeDelta time_without_backlog_{};
};

}  // namespace ronde
