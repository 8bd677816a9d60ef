#pragma once

#include "base/units.h"

namespace ronde {

// From a report block that answers a sender report (RFC 3550, section 6.4.1).
struct RoundTripSample {
  Timestamp send_time;  // Of the sender report.
  TimeDelta round_trip_time{};
};

}  // namespace ronde
