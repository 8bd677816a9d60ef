#include "call/state/usage_meter.h"

#include <algorithm>

namespace ronde {
namespace {

// Bounds a meter's size after a step of the clock.
constexpr std::chrono::days kMaxAccrualDuration{400};

void SetGauge(UsageGauge& gauge, uint32_t count, WallTime time, TimeDelta UsageAmounts::* amount,
              DailyUsage& days) {
  WallTime start_time = std::max(gauge.change_time, time - kMaxAccrualDuration);
  while (gauge.count > 0 && start_time < time) {
    const int64_t day_number = GetDayNumber(start_time);
    const WallTime end_time = std::min(time, WallTime(std::chrono::days(day_number + 1)));
    days[day_number].*amount += (end_time - start_time) * gauge.count;
    start_time = end_time;
  }
  gauge = {count, std::max(gauge.change_time, time)};
}

}  // namespace

UsageAmounts& UsageAmounts::operator+=(const UsageAmounts& other) {
  participant_time += other.participant_time;
  encoder_time += other.encoder_time;
  recording_time += other.recording_time;
  return *this;
}

int64_t GetDayNumber(WallTime time) {
  return std::chrono::floor<std::chrono::days>(time.time_since_epoch()).count();
}

void UsageMeter::RemoveParticipant(uint32_t remaining_count, WallTime time) {
  SetParticipantCount(remaining_count, time);
  for (auto& [day_number, amounts] : days) {
    const WallTime day_time{std::chrono::days(day_number)};
    const WallTime start_time = std::max({time, *accrual_start_time, day_time});
    const WallTime end_time = std::min<WallTime>(participants.change_time, day_time + std::chrono::days(1));
    amounts.participant_time -= std::clamp(end_time - start_time, TimeDelta(), amounts.participant_time);
  }
}

void UsageMeter::SetParticipantCount(uint32_t count, WallTime time) {
  if (!accrual_start_time) accrual_start_time = participants.change_time;
  SetGauge(participants, count, time, &UsageAmounts::participant_time, days);
}

void UsageMeter::SetEncoderCount(uint32_t count, WallTime time) {
  SetGauge(encoders, count, time, &UsageAmounts::encoder_time, days);
}

void UsageMeter::SetRecordingCount(uint32_t count, WallTime time) {
  SetGauge(recordings, count, time, &UsageAmounts::recording_time, days);
}

void UsageMeter::CloseAt(WallTime time) {
  SetParticipantCount(0, time);
  SetEncoderCount(0, time);
  SetRecordingCount(0, time);
  held_slot_count = 0;
  is_closed = true;
}

}  // namespace ronde
