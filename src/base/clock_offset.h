#pragma once

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

// Converts between the cluster clocks of two cells, which can differ by a minute. A time of the remote cell
// must pass through it before it is compared with a local one.
class ClockOffset {
 public:
  ClockOffset() = default;
  // From simultaneous readings of the two clocks.
  ClockOffset(WallTime remote_time, WallTime local_time) : local_lead_(local_time - remote_time) {}

  // The zero time, which means none, stays.
  WallTime ToLocalTime(WallTime remote_time) const {
    return remote_time != WallTime() ? remote_time + local_lead_ : remote_time;
  }
  WallTime ToRemoteTime(WallTime local_time) const { return local_time - local_lead_; }

  bool operator==(const ClockOffset&) const = default;
  RONDE_SERIALIZE(local_lead_)

 private:
  TimeDelta local_lead_{};
};

}  // namespace ronde
