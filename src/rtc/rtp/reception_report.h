#pragma once

#include <optional>

#include "base/units.h"

namespace ronde {

// From a report block that answers a sender report (RFC 3550, section 6.4.1).
struct RoundTripSample {
  Timestamp send_time;  // Of the sender report.
  TimeDelta round_trip_time{};
};

// The totals of a session's sent video, at the arrival of a receiver report. They wrap around.
struct ReceptionReport {
  uint32_t sent_packet_count = 0;
  uint32_t sent_byte_count = 0;  // In IP bytes.
  // The packets up to the highest that the peer has received, and those of them that it has not.
  uint32_t reported_packet_count = 0;
  uint32_t lost_packet_count = 0;
  std::optional<RoundTripSample> round_trip;
};

}  // namespace ronde
