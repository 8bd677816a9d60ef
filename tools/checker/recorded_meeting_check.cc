#include <algorithm>

#include "tools/checker/promise_checks.h"

namespace ronde::tools {
namespace {

// Returns the planned call of the client that joined as `participant_id`.
const PlannedCall* FindCallOfParticipant(const RunHistory& history, ParticipantId participant_id) {
  for (ClientIndex index = 0; index < history.clients.size(); ++index) {
    const auto has_id = [&](const ConnectionRecord& connection) {
      return connection.joined_time && connection.participant_id == participant_id;
    };
    if (std::ranges::any_of(history.clients[index].connections, has_id))
      return &history.plan.calls[history.plan.clients[index].call_index];
  }
  return nullptr;
}

}  // namespace

bool HasMeeting(const RunHistory& history, const PlannedCall& call) {
  const auto has_joined = [](const ConnectionRecord& connection) {
    return connection.joined_time.has_value();
  };
  return std::ranges::any_of(call.client_indexes, [&](ClientIndex index) {
    return std::ranges::any_of(history.clients[index].connections, has_joined);
  });
}

void CheckRecordedMeeting(const CallRecord& call, const RecordingHistory& recording,
                          PromiseFindings& findings) {
  const PlannedCall& own_call = call.plan.calls[recording.call_index];
  const bool has_meeting = HasMeeting(call.history, own_call);
  for (const auto& tile : recording.newest_tile_times) {
    const PlannedCall* source_call = call.ResolveSource(tile.first)
                                         ? nullptr
                                         : FindCallOfParticipant(call.history, tile.first.participant_id);
    const bool is_next_meeting = !has_meeting && source_call != nullptr &&
                                 source_call->call_id == own_call.call_id &&
                                 source_call->start_time >= own_call.start_time;
    findings.CheckFact(
        source_call == nullptr || source_call == &own_call || is_next_meeting, tile.second, [&] {
          return fmt::format(
              "call={} recording={}: shows source={} of the meeting of call={} that started at {:.3f} s",
              own_call.call_id, recording.recording_id, tile.first.ToString(), source_call->call_id,
              ToSeconds(source_call->start_time));
        });
  }
  if (recording.recording_id.empty() || !call.plan.GetGroup(own_call).repeated_group_index) return;
  const auto is_of_earlier_meeting = [&](const RecordingHistory& other) {
    return &other != &recording && other.recording_id == recording.recording_id &&
           HasMeeting(call.history, call.plan.calls[other.call_index]);
  };
  findings.CheckFact(std::ranges::none_of(call.history.recordings, is_of_earlier_meeting),
                     recording.start_response_time, [&] {
                       return fmt::format("call={} recording={}: the starts of two meetings returned it",
                                          own_call.call_id, recording.recording_id);
                     });
}

}  // namespace ronde::tools
