#pragma once

// What a tenant's call has used. See journal/decisions/usage_meters.md.

#include <map>
#include <optional>

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

struct UsageAmounts {
  TimeDelta participant_time{};
  TimeDelta encoder_time{};
  TimeDelta recording_time{};

  UsageAmounts& operator+=(const UsageAmounts& other);
  bool operator==(const UsageAmounts&) const = default;
  RONDE_SERIALIZE(participant_time, encoder_time, recording_time)
};

// By UTC day, counted from 1970-01-01.
using DailyUsage = std::map<int64_t, UsageAmounts>;

int64_t GetDayNumber(WallTime time);

// The use of one resource since its last change.
struct UsageGauge {
  uint32_t count = 0;
  WallTime change_time;

  bool operator==(const UsageGauge&) const = default;
  RONDE_SERIALIZE(count, change_time)
};

// The integral of a call's gauges over time. It changes only with a gauge, so a call in which nothing happens
// writes nothing.
struct UsageMeter {
  // A sequence number of the call, which is part of the meter's key.
  uint64_t number = 0;
  UsageGauge participants;
  UsageGauge encoders;
  UsageGauge recordings;
  // Counts against the tenant's limit. It includes the renditions that wait for a slot of the cluster.
  uint32_t held_slot_count = 0;
  // Up to the `change_time` of each gauge.
  DailyUsage days;
  // A closed meter never changes, and is deleted when it is added to the tenant's totals.
  bool is_closed = false;
  // `days` has all of the participants' time from then on. Absent means from their gauge's last change.
  std::optional<WallTime> accrual_start_time;

  // Takes back what was counted for that participant after `time`, from `accrual_start_time` on.
  void RemoveParticipant(uint32_t remaining_count, WallTime time);
  // A `time` before the gauge's last change counts as the time of that change.
  void SetParticipantCount(uint32_t count, WallTime time);
  void SetEncoderCount(uint32_t count, WallTime time);
  void SetRecordingCount(uint32_t count, WallTime time);
  void CloseAt(WallTime time);

  bool operator==(const UsageMeter&) const = default;
  RONDE_SERIALIZE(number, participants, encoders, recordings, held_slot_count, days, is_closed,
                  accrual_start_time)
};

}  // namespace ronde
