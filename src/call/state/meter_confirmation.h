#pragma once

#include <algorithm>

#include "call/state/usage_meter.h"

namespace ronde {

// A controller confirms a meter that has not changed for this long, at the cost of a transaction. That bounds
// the error of a restore, and of an outage after which no `UsageHeartbeat` of the controller is found.
inline constexpr TimeDelta kMeterConfirmationInterval = 5min;
// If a failed controller's meter is older than this, its call did not run meanwhile.
inline constexpr TimeDelta kMaxUnconfirmedMeterAge = kMeterConfirmationInterval + 2min;

// Returns the last time at which the call is known to have run.
inline WallTime GetConfirmationTime(const UsageMeter& meter) {
  return std::max({meter.participants.change_time, meter.encoders.change_time, meter.recordings.change_time});
}

// Counts nothing from `start_time` to `end_time`. The call's next command sets the recording's gauge again.
inline void SkipUsage(UsageMeter& meter, WallTime start_time, WallTime end_time) {
  meter.SetParticipantCount(meter.participants.count, start_time);
  meter.SetEncoderCount(0, start_time);
  meter.SetRecordingCount(0, start_time);
  for (UsageGauge* gauge : {&meter.participants, &meter.encoders, &meter.recordings})
    gauge->change_time = end_time;
  meter.held_slot_count = 0;
  meter.accrual_start_time.reset();
}

}  // namespace ronde
