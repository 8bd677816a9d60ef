#include "call/state/call_changes.h"

#include <algorithm>

namespace ronde {
namespace {

template <typename Id, typename Record>
void ApplyEntries(const std::map<Id, std::optional<Record>>& changes, std::map<Id, Record>& records) {
  for (const auto& [id, record] : changes) {
    if (record) {
      records[id] = *record;
    } else {
      records.erase(id);
    }
  }
}

}  // namespace

bool RecordingEdit::ApplyTo(RecordingRecord& record) const {
  if (record.stop_time) return true;
  switch (type) {
    case Type::kCreate:
      record.start_time = time;
      record.continued_id = continued_id;
      break;
    case Type::kBind:
      record.meeting_time = std::max(time, record.start_time);
      break;
    case Type::kUnbind:
      record.meeting_time.reset();
      record.video_start_time.reset();
      ++record.unbind_count;
      break;
    case Type::kStartMedia:
      record.video_start_time = std::max(time, record.start_time);
      break;
    case Type::kSetFault:
      record.save_fault = fault;
      break;
    case Type::kMarkMissingEncoder:
      record.MarkMissingEncoder(time, end_time);
      break;
    case Type::kMarkLostSpeech:
      return record.MarkLostSpeech(lost_speech);
    case Type::kStop:
      record.SetStopTime(time, stop_reason);
      record.pending_edges = speech_edges;
      if (composite && !record.HasCompositeLedger(composite->epoch)) record.pending_writer = composite;
      break;
  }
  return true;
}

CallChanges CallChanges::CreateSnapshot(const CallRecord& record) {
  CallChanges changes{record.head, record.settings};
  changes.sessions.insert(record.GetSessions().begin(), record.GetSessions().end());
  changes.dials.insert(record.dials.begin(), record.dials.end());
  changes.live_streams.insert(record.live_streams.begin(), record.live_streams.end());
  changes.event_entries.insert(record.event_entries.begin(), record.event_entries.end());
  return changes;
}

void CallChanges::ApplyTo(CallRecord& record) const {
  record.head = head;
  if (settings) record.settings = *settings;
  for (const auto& [participant_id, session] : sessions) record.SetSession(participant_id, session);
  ApplyEntries(dials, record.dials);
  ApplyEntries(live_streams, record.live_streams);
  ApplyEntries(event_entries, record.event_entries);
}

void CallChanges::AppendChanges(CallChanges later) {
  head = std::move(later.head);
  if (later.settings) settings = std::move(later.settings);
  for (auto& [participant_id, session] : later.sessions) sessions[participant_id] = std::move(session);
  for (auto& [id, dial] : later.dials) dials[id] = std::move(dial);
  for (auto& [id, stream] : later.live_streams) live_streams[id] = std::move(stream);
  for (auto& [sequence, value] : later.event_entries) event_entries[sequence] = std::move(value);
  std::ranges::move(later.events, std::back_inserter(events));
  std::ranges::move(later.recording_edits, std::back_inserter(recording_edits));
  std::ranges::move(later.closed_meters, std::back_inserter(closed_meters));
}

}  // namespace ronde
