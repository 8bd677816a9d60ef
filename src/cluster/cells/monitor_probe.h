#pragma once

#include "base/result.h"
#include "cluster/membership/message.h"

namespace ronde {

// Shows that a monitor of another cell is reachable in both directions. It has no effect.
struct MonitorProbe {
  static constexpr MessageType kType{"cells.monitor_probe", PriorityChannel::kControl};
  using Response = std::monostate;
};

// For a call to a monitor's address. An error of the monitor, such as the lack of a handler, is an answer.
template <typename Response>
bool HasMonitorAnswered(const Result<Response>& response) {
  return response || response.GetError().code != ErrorCode::kTimeout;
}

}  // namespace ronde
