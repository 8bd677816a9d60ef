#pragma once

// The expansion of a workload into individual calls and clients: a function of the workload and its seed.

#include <set>
#include <vector>

#include "base/result.h"
#include "tools/workload/workload.h"

namespace ronde::tools {

class Footage;

// Time since the start of the run, on the load generator's monotonic clock.
using RunTime = TimeDelta;

// An index into `RunPlan::clients` and `RunHistory::clients`.
using ClientIndex = uint32_t;

// One participant, from its join to its leave. Churn replaces it with another PlannedClient.
struct PlannedClient {
  uint32_t call_index = 0;
  ClientKind kind = ClientKind::kBrowser;
  // A source is on from the join to the leave.
  bool has_camera = false;
  bool has_screen = false;
  bool is_muted = false;  // Sends no audio. The others send DTX outside their speaker turns.
  RunTime join_time{};
  RunTime leave_time{};  // The call's `end_time` for a client that stays.
  // A client that moderation expels at `leave_time` tries to stay in the call until this time.
  std::optional<RunTime> disconnect_time;
  // When the API is asked to mute the source. The client goes on sending it.
  std::optional<RunTime> microphone_mute_time;
  std::optional<RunTime> camera_mute_time;
  uint8_t region_index = 0;

  RunTime GetDisconnectTime() const { return disconnect_time.value_or(leave_time); }

  RONDE_SERIALIZE(call_index, kind, has_camera, has_screen, is_muted, join_time, leave_time, disconnect_time,
                  microphone_mute_time, camera_mute_time, region_index)
};

struct SpeakerTurn {
  RunTime start_time{};
  RunTime end_time{};
  ClientIndex client_index = 0;

  RONDE_SERIALIZE(start_time, end_time, client_index)
};

struct PlannedCall {
  CallId call_id;  // Valid. Only a later meeting of `CallGroup::repeated_group_index` shares it.
  uint32_t group_index = 0;
  bool is_recorded = false;  // From `start_time` to `end_time`.
  RunTime start_time{};
  RunTime end_time{};                       // At most the workload's duration.
  std::vector<ClientIndex> client_indexes;  // Ascending, and by join time.
  std::vector<SpeakerTurn> speaker_turns;   // Ordered and disjoint.
  bool is_ended_by_api = false;             // At `end_time`.

  RONDE_SERIALIZE(call_id, group_index, is_recorded, start_time, end_time, client_indexes, speaker_turns,
                  is_ended_by_api)
};

struct PlannedEvent {
  WorkloadEvent definition;
  // For a client action: the selected clients, all present at the event's time. Ascending, never empty.
  std::vector<ClientIndex> client_indexes;
  // For a node action that names a group: the group's first call.
  std::optional<uint32_t> call_index;

  RONDE_SERIALIZE(definition, client_indexes, call_index)
};

struct RunPlan {
  Workload workload;
  std::vector<PlannedCall> calls;
  std::vector<PlannedClient> clients;
  std::vector<PlannedEvent> events;  // By time, then in file order.

  const CallGroup& GetGroup(const PlannedCall& call) const { return workload.groups[call.group_index]; }
  // The region of the call's first member.
  int GetFirstRegion(const PlannedCall& call) const {
    return call.client_indexes.empty() ? 0 : clients[call.client_indexes.front()].region_index;
  }
  // The subject of the client's join token.
  std::string GetIdentity(ClientIndex client_index) const;

  // What the senders replay in a run with real pixels, or else null. Not part of a history.
  std::shared_ptr<const Footage> footage;
  // If not empty, replaces the generated identities. Not part of a history.
  std::vector<std::string> identities;

  RONDE_SERIALIZE(workload, calls, clients, events)
};

// Returns the calls in which an event selects a role or a client.
std::set<uint32_t> ListCallsNamedByEvents(const RunPlan& plan);

// Fails if an event selects no client or call, or if the run has too many clients.
Result<RunPlan> CreateRunPlan(const Workload& workload);

}  // namespace ronde::tools
