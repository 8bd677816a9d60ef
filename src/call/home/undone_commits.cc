#include "call/home/undone_commits.h"

#include <spdlog/spdlog.h>

#include "call/state/call_copy.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Returns the stops that the partner may lack, by the sequence of their commit.
std::multimap<uint64_t, CallEvent> ListHeldRecordingStops(const CallId& call_id, const CallHead& head,
                                                          const std::map<std::string, std::string>& values) {
  std::multimap<uint64_t, CallEvent> events;
  if (head.first_held_sequence == 0) return events;
  CallRecord record;
  for (const auto& [key, value] : values) {
    if (key.starts_with(GetSessionPrefix(call_id))) std::ignore = DecodeSessionEntry({key, value}, record);
  }
  for (const auto& [sequence, value] : record.event_entries) {
    const Result<OutboxEntry> entry = OutboxFormat::Decode(value, call_id);
    if (sequence < head.first_held_sequence || !entry) continue;
    for (const CallEvent& event : entry->events) {
      if (event.type == CallEventType::kRecordingStopped) events.emplace(sequence, event);
    }
  }
  return events;
}

// Returns the sequence of the copy that the partner has inherited, or the maximum if it has no record of it.
Task<Result<uint64_t>> ReadInheritedSequence(HomeClaimer& home, CallId call_id) {
  const CellRecord self = home.GetTable().GetSelf();
  if (home.GetTable().FindCell(self.protection.partner)->state == CellState::kRetired) co_return UINT64_MAX;
  const std::string key = GetTakeoverKey(self.id, call_id);
  Channel<Result<MetadataResponse>> responses;
  home.ExecuteInPartner(self.protection, {.reads = {{key}}}, responses.CreateCallback());
  const Result<MetadataResponse> response = co_await responses.Receive();
  if (!response) co_return response.GetError();
  if (response->reads.at(0).empty()) co_return UINT64_MAX;
  const Result<CallTakeover> takeover = CallTakeoverFormat::Decode(response->reads[0][0].value, key);
  co_return takeover && takeover->term == self.protection.term ? takeover->sequence : UINT64_MAX;
}

}  // namespace

Task<Status> RevertUndoneRecordingEdits(RecordingContext& context, HomeClaimer& home, CallId call_id,
                                        CallHead head, std::map<std::string, std::string> values) {
  const std::multimap<uint64_t, CallEvent> events = ListHeldRecordingStops(call_id, head, values);
  if (events.empty()) co_return kOk;
  const Result<uint64_t> inherited_sequence = co_await ReadInheritedSequence(home, call_id);
  if (!inherited_sequence) co_return inherited_sequence.GetError();
  const RecordingCatalog::Mutation set_stop_reason = [](RecordingRecord& record) {
    const bool is_current = record.deletion_time || record.stop_reason == StopReason::kCellLost;
    record.stop_reason = StopReason::kCellLost;
    return is_current ? RecordingCatalog::Change::kNone : RecordingCatalog::Change::kWrite;
  };
  for (const auto& [sequence, event] : events) {
    if (sequence <= *inherited_sequence) continue;
    const Result<StoredRecording> stored =
        co_await context.catalog.UpdateRecording(event.recording_id, set_stop_reason);
    if (!stored && stored.GetError().code == ErrorCode::kUnavailable) co_return stored.GetError();
    spdlog::warn("event=recording_change_undone recording_id={} change=stop", event.recording_id);
  }
  co_return kOk;
}

}  // namespace ronde
