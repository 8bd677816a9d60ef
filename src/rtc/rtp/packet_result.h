#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace ronde {

// What transport-wide feedback reported about one sent RTP packet. Each packet is reported at most once;
// packets whose feedback was lost are not reported.
struct PacketResult {
  // Counts all RTP packets of the session, so a gap identifies lost feedback.
  int64_t sequence_number = 0;
  Timestamp send_time;
  // Including the IP, UDP and SRTP overhead.
  uint32_t ip_size = 0;
  // On the receiver's clock, with an arbitrary origin and a resolution of 250 us. Absent if lost.
  std::optional<TimeDelta> arrival_time;
  // The value passed to `RtpSession::SendPadding`; zero for media and retransmissions.
  uint32_t probe_id = 0;
};

}  // namespace ronde
