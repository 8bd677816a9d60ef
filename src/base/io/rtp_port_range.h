#pragma once

#include <cstdint>

namespace ronde {

// Inclusive. A SIP media section takes an even port for RTP and the next one for RTCP.
struct RtpPortRange {
  uint16_t first = 10'000;
  uint16_t last = 19'999;
};

}  // namespace ronde
