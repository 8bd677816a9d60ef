// The usage meter of a tenant's call, which follows from the effects of all other commands.

#include <algorithm>

#include "call/state/meter_confirmation.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

uint32_t CountRecordings(const CallHead& head) { return head.recording && head.recording->IsBound() ? 1 : 0; }

void UpdateGauges(Transition& transition, UsageMeter& meter) {
  // A time in the future is from before a step of the clock.
  for (UsageGauge* gauge : {&meter.participants, &meter.encoders, &meter.recordings})
    gauge->change_time = std::min(gauge->change_time, transition.now);
  auto participant_count = static_cast<uint32_t>(transition.record.GetOpenSessionCount());
  for (const CallEvent& event : transition.changes.events) {
    if (event.type == CallEventType::kParticipantJoined)
      meter.SetParticipantCount(++participant_count, event.time);
    if (event.type == CallEventType::kParticipantLeft)
      meter.RemoveParticipant(--participant_count, event.time);
  }
  for (const RecordingEdit& edit : transition.changes.recording_edits) {
    if (edit.type == RecordingEdit::Type::kStop) meter.SetRecordingCount(0, edit.time);
  }
  if (const uint32_t count = CountRecordings(transition.head); count != meter.recordings.count)
    meter.SetRecordingCount(count, transition.now);
}

}  // namespace

void UpdateMeter(Transition& transition) {
  CallHead& head = transition.head;
  if (!head.is_metered) return;
  const bool has_meeting = head.meeting_number != 0 || CountRecordings(head) > 0;
  if (!head.meter && !has_meeting) return;
  if (!head.meter) head.meter = UsageMeter{transition.TakeSequence()};
  UsageMeter& meter = *head.meter;
  UpdateGauges(transition, meter);
  if (!has_meeting && meter.held_slot_count == 0) {
    meter.CloseAt(transition.now);
    transition.changes.closed_meters.push_back(*std::exchange(head.meter, std::nullopt));
  } else if (meter.days.size() > 1) {
    // Bounds the head of a call that lasts for months.
    transition.changes.closed_meters.push_back(
        {.number = std::exchange(meter.number, transition.TakeSequence()),
         .days = std::exchange(meter.days, {}),
         .is_closed = true});
    meter.accrual_start_time.reset();
  }
}

void RestartMeter(Transition& transition, WallTime start_time) {
  CallHead& head = transition.head;
  if (!head.meter) return;
  start_time = std::min(start_time, transition.now);
  head.meter = UsageMeter{transition.TakeSequence(),
                          {static_cast<uint32_t>(transition.record.GetOpenSessionCount()), start_time},
                          {0, start_time},
                          {CountRecordings(head), start_time},
                          head.meter->held_slot_count};
}

void SkipUnknownUsage(Transition& transition) {
  std::optional<UsageMeter>& meter = transition.head.meter;
  if (meter) SkipUsage(*meter, GetConfirmationTime(*meter), transition.now);
}

Status Apply(Transition& transition, const ReportSlots& command) {
  std::optional<UsageMeter>& meter = transition.head.meter;
  if (!meter) return kOk;
  const uint32_t max_count =
      std::max(meter->held_slot_count, transition.limits.max_slot_count.value_or(UINT32_MAX));
  meter->held_slot_count =
      std::max({command.running_count, command.admitted_count, std::min(command.demanded_count, max_count)});
  if (meter->encoders.count != command.running_count ||
      command.change_time - GetConfirmationTime(*meter) >= kMeterConfirmationInterval)
    meter->SetEncoderCount(command.running_count, command.change_time);
  return kOk;
}

}  // namespace ronde
