// The move of a call from a lost cell to its partner.

#include "call/state/call_keys.h"
#include "call/state/transition.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// Exceeds the numbers that the lost cell has used after the copy, even if the two cells' clocks disagree.
constexpr uint64_t kSequenceStep = uint64_t{1} << 32;
constexpr size_t kMaxEarlierIdCount = 8;

void ConvertTime(const ClockOffset& offset, WallTime& time) { time = offset.ToLocalTime(time); }

void ConvertTime(const ClockOffset& offset, std::optional<WallTime>& time) {
  if (time) ConvertTime(offset, *time);
}

// The segments so far stay in the lost cell, which stops that recording when it returns.
void ContinueInNewRecording(Transition& transition, const InheritCall& command) {
  using EditType = RecordingEdit::Type;
  RecordingIntent& recording = *transition.head.recording;
  CallEvent& stop = transition.AddEvent(CallEventType::kRecordingStopped);
  stop.recording_id = recording.id;
  stop.stop_reason = StopReason::kCellLost;
  if (recording.earlier_ids.size() == kMaxEarlierIdCount)
    recording.earlier_ids.erase(recording.earlier_ids.begin() + 1);
  recording.earlier_ids.push_back(std::exchange(recording.id, command.recording_id));
  recording.fault.reset();
  recording.refusal_time.reset();
  transition.EditRecording(EditType::kCreate, command.loss_time).continued_id = recording.earlier_ids.back();
  if (recording.IsBound()) transition.EditRecording(EditType::kBind, command.loss_time);
  if (recording.has_media) transition.EditRecording(EditType::kStartMedia, command.loss_time);
  transition.AddEvent(CallEventType::kRecordingStarted).recording_id = recording.id;
}

// The lost cell may have delivered none of the copy's events, and may have earlier ones that the copy lacks.
void InheritEvents(Transition& transition, const InheritCall& command) {
  const std::map<uint64_t, std::string>& entries = transition.record.event_entries;
  const bool has_earlier_entries = transition.head.unretained_sequence.has_value();
  transition.head.unretained_sequence.reset();
  transition.head.first_held_sequence = entries.empty() ? 0 : entries.begin()->first;
  if (!has_earlier_entries || entries.empty()) return;
  // Webhook delivery stops at an entry that it cannot decode.
  Result<OutboxEntry> entry = OutboxFormat::Decode(entries.begin()->second, "the first event entry");
  if (!entry) return;
  entry->awaited_cell_id = command.lost_cell_id;
  transition.changes.event_entries[entries.begin()->first] = OutboxFormat::Encode(*entry);
}

// Converts the times that are compared with this cell's clock within minutes. Those of sessions that have
// timed out stay, since their number has no bound.
void ConvertTimes(Transition& transition, const ClockOffset& offset) {
  if (offset == ClockOffset()) return;
  const auto convert = [&](auto&... times) { (ConvertTime(offset, times), ...); };
  CallHead& head = transition.head;
  convert(head.presence_time, head.stop_request_time, head.expiry_time);
  for (RecentResult& result : head.recent_results) convert(result.time, result.request_time);
  if (head.dropped_results) convert(head.dropped_results->max_request_time, head.dropped_results->time);
  for (auto& [participant_id, time] : head.closed_sessions) convert(time);
  for (auto& [hash, time] : head.recent_leavers) convert(time);
  if (head.streamed_leave) convert(head.streamed_leave->time, head.streamed_leave->certain_time);
  for (auto& [identity, move] : transition.changes.settings->moves) convert(move.recall_time);
  for (const auto& [id, stored] : transition.record.live_streams) {
    if (stored.progress.IsFinal()) continue;
    LiveStreamRecord& stream = transition.changes.live_streams[id].emplace(stored);
    convert(stream.creation_time, stream.origin_time);
  }
  if (!head.recording) return;
  RecordingIntent& recording = *head.recording;
  convert(recording.request_time, recording.confirmation_time, recording.unconfirmed_end_time);
  if (recording.last_leave) convert(recording.last_leave->time, recording.last_leave->certain_time);
  if (std::optional<Absence>& absence = recording.absence)
    convert(absence->empty_time, absence->max_join_time, absence->stop_deadline);
  if (recording.exclusion) convert(recording.exclusion->join_time);
  for (auto& [node, time] : recording.speech_edges) convert(time);
}

// A dial has the cluster generation of its home, from which a restore is recognized.
void InheritDials(Transition& transition, const InheritCall& command) {
  const uint32_t lost_generation = GetGeneration(transition.record.head.controller.incarnation);
  for (const auto& [id, stored] : transition.record.dials) {
    if (!stored.progress.IsPending()) continue;
    DialRecord dial = stored;
    dial.generation =
        stored.generation == lost_generation ? GetGeneration(command.controller.incarnation) : UINT32_MAX;
    ConvertTime(command.clock_offset, dial.creation_time);
    if (dial != stored) transition.changes.dials[id] = std::move(dial);
  }
}

}  // namespace

Status Apply(Transition& transition, const InheritCall& command) {
  CallHead& head = transition.head;
  head.controller = command.controller;
  head.sequence = std::max(head.sequence + kSequenceStep, command.min_sequence);
  head.generation_offset += command.lost_generation + 1;
  InheritEvents(transition, command);
  InheritDials(transition, command);
  // An edge may have later settings, which were never confirmed. It replaces them with these.
  CallSettings& settings = transition.changes.settings.emplace(transition.record.settings);
  head.settings_version = settings.version = Epoch{transition.TakeSequence()};
  ConvertTimes(transition, command.clock_offset);
  RestartMeter(transition, command.takeover_time);
  if (head.recording) ContinueInNewRecording(transition, command);
  return kOk;
}

}  // namespace ronde
