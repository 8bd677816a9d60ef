#pragma once

#include <cstdint>

#include "base/units.h"

namespace ronde {

// The bytes that an idle link is assumed to pass at once, such as the depth of a token bucket. They say
// nothing about its rate.
inline constexpr int64_t kLinkBurstSize = 1500;

// A packet that reached the receiver.
struct DeliveredPacket {
  Timestamp send_time;
  // The one-way delay above the path's minimum, so that `GetDepartureTime` is on the sender's clock.
  TimeDelta queueing_delay{};
  int64_t ip_size = 0;

  // When the packet left the bottleneck, or later if it was held up elsewhere.
  Timestamp GetDepartureTime() const { return send_time + queueing_delay; }
};

}  // namespace ronde
