#pragma once

#include <optional>

#include "base/units.h"

namespace ronde::tools {

// How a client's senders differ from an ideal device.
struct SenderConditions {
  double clock_rate = 1;  // RTP time per second of real time.
  // If set, requests are ignored, and each layer sends a keyframe at this interval.
  std::optional<TimeDelta> keyframe_interval;
};

}  // namespace ronde::tools
