#include "gateway/api/call_routes.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "base/tenant.h"
#include "call/controller/breakout_link.h"
#include "call/controller/call_sequence.h"
#include "call/controller/command_client.h"
#include "call/protocol/access_json.h"
#include "call/protocol/audio_feed_messages.h"
#include "call/protocol/control_plane_error.h"
#include "call/protocol/controller_link.h"
#include "call/state/write_budget.h"
#include "cluster/cells/call_directory.h"
#include "gateway/api/call_json.h"
#include "gateway/api/data_request.h"
#include "gateway/api/explanation_json.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/page_query.h"
#include "gateway/api/recording_requests.h"
#include "gateway/api/recording_routes.h"
#include "gateway/api/unrestored_nodes.h"
#include "recording/model/recording_id.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

// Outlasts the failover of a main call's controller.
constexpr TimeDelta kLinkTimeout = 3s;

constexpr TimeDelta kRequestTimeout = 500ms;
constexpr TimeDelta kRetryDelay = 50ms;
// Outlasts the revocation of a failed controller.
constexpr TimeDelta kControllerTimeout = 3s;
// The controller lists a participant once its edge has reported it, a round trip after the join's commit.
constexpr TimeDelta kJoinReportTimeout = 800ms;

// Whether the latest change of the call's presence is a join that its edge may not have reported yet.
bool HasRecentJoin(const CallHead& head, WallTime now) {
  return head.meeting_number != 0 && now - head.presence_time < kJoinReportTimeout &&
         (head.closed_sessions.empty() || head.closed_sessions.back().second < head.presence_time);
}

bool IsActive(const CallDescription& description) { return description.summary.participant_count > 0; }

json::object ToCallJson(const CallDescription& description) {
  json::object call =
      ToCallJson(description.summary.call_id, IsActive(description) ? &description.summary : nullptr,
                 description.settings);
  // A call without participants still has the recording of a meeting that may continue.
  call["recording_id"] = ToNullable(description.summary.recording_id);
  return call;
}

json::object DescribeIdentity(const SettingsRequest& request, const CommandResponse& response) {
  const std::string& identity = request.change.identity;
  json::object overrides;
  if (const auto entry = response.settings.overrides.find(identity);
      entry != response.settings.overrides.end())
    AddOverrideFields(entry->second, overrides);
  return {{"call_id", request.call_id},
          {"identity", identity},
          {"was_connected", response.result.was_connected},
          {"unreachable_nodes", json::array()},
          {"is_removed", response.settings.removals.contains(identity)},
          {"muted", ToJson(response.settings.GetMutedKinds(identity))},
          {"overrides", std::move(overrides)}};
}

}  // namespace

CallRoutes::CallRoutes(const ControllerContext& context, ScatterGatherQuery& snapshot,
                       RecordingService& recording_service, RemoteCells* remote_cells)
    : context_(context),
      remote_cells_(remote_cells),
      recording_service_(recording_service),
      scatter_gather_query_(snapshot),
      settings_publisher_(context, snapshot),
      tasks_(context.scheduler) {}

void CallRoutes::AddRoutes(HttpRouter& router) {
  const auto add_route = [&](const char* method, std::string_view suffix,
                             std::function<Response(ApiRequest)> handler) {
    router.AddTaskRoute(method, fmt::format("/v1/calls{}", suffix), tasks_, std::move(handler));
  };
  const auto add_action = [&](std::string_view suffix, SettingsAction action, const char* method = "POST") {
    add_route(method, suffix, std::bind_front(&CallRoutes::ApplyChange, this, ChangeSettings{action}));
  };
  add_route("GET", "/{id}", std::bind_front(&CallRoutes::GetCall, this));
  add_route("GET", "/{id}/participants", std::bind_front(&CallRoutes::ListParticipants, this));
  add_route("GET", "/{id}/explain", std::bind_front(&CallRoutes::ExplainCall, this));
  add_route("GET", "/{id}/audio", std::bind_front(&CallRoutes::GetAudioFeed, this));
  add_route("POST", "/{id}/data", std::bind_front(&CallRoutes::PublishData, this));
  add_action("", SettingsAction::kCreate);
  add_action("/{id}/layout", SettingsAction::kSetLayout);
  add_action("/{id}/end", SettingsAction::kEnd);
  add_action("/{id}/participants/{identity}/mute", SettingsAction::kMute);
  add_action("/{id}/participants/{identity}/remove", SettingsAction::kRemove);
  add_action("/{id}/participants/{identity}/readmit", SettingsAction::kReadmit);
  add_action("/{id}", SettingsAction::kUpdateCall, "PATCH");
  add_action("/{id}/admit", SettingsAction::kAdmitAll);
  add_action("/{id}/moves", SettingsAction::kMove);
  add_action("/{id}/participants/{identity}", SettingsAction::kUpdateParticipant, "PATCH");
  add_action("/{id}/participants/{identity}/move", SettingsAction::kMove);
  add_route("POST", "/{id}/participants/{identity}/admit",
            std::bind_front(&CallRoutes::ApplyChange, this,
                            ChangeSettings{.action = SettingsAction::kUpdateParticipant,
                                           .access = {.is_waiting = false}}));
  router.AddTaskRoute("POST", "/v1/recordings", tasks_,
                      std::bind_front(&CallRoutes::RequestRecordingStart, this));
  router.AddTaskRoute("POST", "/v1/recordings/{id}/stop", tasks_,
                      std::bind_front(&CallRoutes::RequestRecordingStop, this));
}

template <typename Request>
Task<Result<typename Request::Response>> CallRoutes::CallController(Request request) {
  const Timestamp deadline = context_.scheduler.GetNow() + kControllerTimeout;
  while (true) {
    const NodeId node_id = SelectController(context_.membership, request.call_id).id;
    Channel<Result<typename Request::Response>> responses;
    context_.messenger.Call(node_id, request, kRequestTimeout, responses.CreateCallback());
    Result<typename Request::Response> response = co_await responses.Receive();
    if (response || response.GetError().code == ErrorCode::kResourceExhausted) co_return response;
    if (context_.scheduler.GetNow() >= deadline) {
      co_return Error{ErrorCode::kUnavailable,
                      fmt::format("node_id={}, the controller of call_id={}, did not answer: {}",
                                  ToInteger(node_id), request.call_id, response.GetError().message)};
    }
    co_await SleepFor(context_.scheduler, kRetryDelay);
  }
}

Task<Result<CallDescription>> CallRoutes::DescribeCall(DescribeCallRequest request) {
  if (const Status status = ValidateCallId(request.call_id); !status) co_return status.GetError();
  Result<CallRecord> record = CallRecord();
  for (const Timestamp deadline = context_.scheduler.GetNow() + kJoinReportTimeout;;) {
    Result<std::optional<CallDescription>> description = co_await CallController(request);
    if (!description) co_return description.GetError();
    if (*description) co_return std::move(**description);
    record = co_await ReadStoredCall(context_, request.call_id);
    if (!record) co_return record.GetError();
    if (!HasRecentJoin(record->head, context_.scheduler.GetWallTime()) ||
        context_.scheduler.GetNow() >= deadline)
      break;
    co_await SleepFor(context_.scheduler, kRetryDelay);
  }
  if (!record->settings.expiry_time) {
    co_return Error{ErrorCode::kNotFound,
                    fmt::format("call_id={} has no participants, and was not created", request.call_id)};
  }
  CallDescription stored{.summary = {request.call_id}, .settings = record->settings};
  // The recorded meeting may be in its breakouts.
  if (const auto& recording = record->head.recording;
      recording && recording->IsBound() && !recording->exclusion)
    stored.summary.recording_id = recording->id;
  co_return stored;
}

CallRoutes::Response CallRoutes::GetCall(ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const DescribeCallRequest describe_request{request.path_parameters.at("id")};
  const Result<CallDescription> description = co_await DescribeCall(describe_request);
  if (!description) co_return description.GetError();
  co_return ToCallJson(*description);
}

CallRoutes::Response CallRoutes::ListParticipants(ApiRequest request) {
  const Result<PageQuery> query = ParsePageQuery(request);
  if (!query) co_return query.GetError();
  const DescribeCallRequest page_request{request.path_parameters.at("id"), query->start_after,
                                         static_cast<uint32_t>(query->limit)};
  const Result<CallDescription> description = co_await DescribeCall(page_request);
  if (!description) co_return description.GetError();
  co_return ToParticipantPageJson(*description);
}

CallRoutes::Response CallRoutes::ExplainCall(ApiRequest request) {
  const Result<PageQuery> query = ParsePageQuery(request, "identity");
  if (!query) co_return query.GetError();
  const DescribeCallRequest page_request{request.path_parameters.at("id"), query->start_after,
                                         static_cast<uint32_t>(query->limit),
                                         request.query_parameters["identity"]};
  if (const Status status = ValidateCallId(page_request.call_id); !status) co_return status.GetError();
  Channel<ClusterSnapshot> snapshots;
  scatter_gather_query_.CollectRecords({page_request.call_id, page_request.identity},
                                       snapshots.CreateCallback());
  Result<CallDescription> description = co_await DescribeCall(page_request);
  const ClusterSnapshot snapshot = co_await snapshots.Receive();
  const bool has_records = !snapshot.records.events.empty() || !snapshot.records.connections.empty();
  if (!description && description.GetError().code == ErrorCode::kNotFound && has_records)
    description = CallDescription{.summary = {page_request.call_id}};
  if (!description) co_return description.GetError();
  if (!IsActive(*description) && !has_records) {
    co_return Error{
        ErrorCode::kConflict,
        fmt::format("call_id={} has no participants, and no node remembers any", page_request.call_id)};
  }
  std::map<NodeId, std::vector<ParticipantId>> participant_ids_by_edge;
  for (const Participant& participant : description->participants)
    participant_ids_by_edge[participant.edge_node.id].push_back(participant.id);
  using Answer = std::pair<NodeId, Result<DescribeSubscribersRequest::Response>>;
  Channel<Answer> answers;
  for (const auto& [node_id, participant_ids] : participant_ids_by_edge) {
    context_.messenger.Call(
        node_id, DescribeSubscribersRequest{description->summary.call_id, participant_ids}, kRequestTimeout,
        [edge_node = node_id, callback = answers.CreateCallback()](Answer::second_type response) mutable {
          callback(Answer(edge_node, std::move(response)));
        });
  }
  DescribeSubscribersRequest::Response subscribers;
  std::set<NodeId> unreachable_nodes(snapshot.unreachable_nodes.begin(), snapshot.unreachable_nodes.end());
  for (size_t index = 0; index < participant_ids_by_edge.size(); ++index) {
    Answer answer = co_await answers.Receive();
    if (answer.second) {
      subscribers.merge(*answer.second);
    } else {
      unreachable_nodes.insert(answer.first);
    }
  }
  co_return ToExplanationJson(*description, subscribers, snapshot.records, unreachable_nodes);
}

CallRoutes::Response CallRoutes::GetAudioFeed(ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const AudioFeedRequest feed_request{request.path_parameters.at("id")};
  if (const Status status = ValidateCallId(feed_request.call_id); !status) co_return status.GetError();
  const Result<AudioFeedStatus> status = co_await CallController(feed_request);
  if (!status) co_return status.GetError();
  json::object feed{{"call_id", feed_request.call_id}, {"is_running", status->feed.has_value()}};
  feed["started_at_us"] = status->feed ? json::value(ToMicroseconds(status->feed->start_time)) : nullptr;
  co_return feed;
}

CallRoutes::Response CallRoutes::PublishData(ApiRequest request) {
  const Result<ServerDataRequest> data = ParseDataRequest(request, context_.scheduler.GenerateRandom());
  if (!data) co_return data.GetError();
  const Result<uint32_t> participant_count = co_await CallController(*data);
  if (!participant_count) co_return participant_count.GetError();
  context_.counters.Increment("api_data_messages");
  const json::object result{{"call_id", data->call_id}, {"participant_count", *participant_count}};
  co_return result;
}

CallRoutes::Response CallRoutes::RequestRecordingStart(ApiRequest request) {
  const Result<CallId> call_id = ParseStartRequest(request);
  if (!call_id) co_return call_id.GetError();
  const CommandRequest::Action start = RecordingStartRequest();
  const Result<CommandResponse> response =
      co_await ExecuteCommand(context_, *call_id, start, request.request_id);
  if (!response) co_return response.GetError();
  const Result<RecordingSummary> summary =
      co_await recording_service_.ReadSummary(*response->result.recording_id);
  if (!summary) co_return summary.GetError();
  co_return ToRecordingJson(*summary);
}

CallRoutes::Response CallRoutes::RequestRecordingStop(ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  RecordingId recording_id = request.path_parameters.at("id");
  Result<RecordingSummary> summary = co_await recording_service_.ReadSummary(recording_id);
  // A recording of a lost cell is stopped by stopping the one that continues it.
  if (const Result<CallId> call_id = ParseCallId(recording_id);
      call_id && context_.membership.GetRemoteNodes() != nullptr &&
      (summary ? summary->stop_reason == StopReason::kCellLost
               : summary.GetError().code == ErrorCode::kNotFound)) {
    const Result<CallRecord> record = co_await ReadStoredCall(context_, *call_id);
    if (!record) co_return MakeControlPlaneError(record.GetError().message);
    if (record->head.recording && record->head.recording->HasId(recording_id)) {
      recording_id = record->head.recording->id;
      summary = co_await recording_service_.ReadSummary(recording_id);
    }
  }
  if (!summary && summary.GetError().code == ErrorCode::kUnavailable)
    co_return MakeControlPlaneError(summary.GetError().message);
  if (!summary) co_return summary.GetError();
  // A stop that is committed may not have reached the partner cell, so its repetition waits for that too.
  if (!summary->stop_time || context_.membership.GetRemoteNodes() != nullptr) {
    const CommandRequest::Action stop = RecordingStopRequest{recording_id};
    const Result<CommandResponse> response = co_await ExecuteCommand(context_, summary->call_id, stop);
    if (!response && !(summary->stop_time && IsWrongHome(response.GetError()))) co_return response.GetError();
  }
  Channel<Result<RecordingSummary>> stops;
  recording_service_.WaitForStop(recording_id, stops.CreateCallback());
  summary = co_await stops.Receive();
  if (!summary) co_return summary.GetError();
  co_return ToRecordingJson(*summary);
}

Task<Result<std::map<CallId, uint64_t>>> CallRoutes::ReadSequences(
    std::map<std::string, CallId> destinations) {
  std::map<CallId, Task<Result<uint64_t>>> reads;
  for (const auto& [identity, call_id] : destinations) {
    if (!call_id.empty() && !reads.contains(call_id))
      reads.emplace(call_id, ReadCallSequence(context_, remote_cells_, call_id));
  }
  std::map<CallId, uint64_t> sequences;
  for (const auto& read : reads) {
    const Result<uint64_t> sequence = co_await read.second;
    if (!sequence) co_return sequence.GetError();
    sequences[read.first] = *sequence;
  }
  co_return sequences;
}

// The commands of a large move share transactions.
Task<Result<CommandResponse>> CallRoutes::CommitChange(SettingsRequest request, uint64_t request_id) {
  if (request.main_moderator_id) {
    const Timestamp deadline = context_.scheduler.GetNow() + kLinkTimeout;
    const std::string identity;
    const Result<CommandResponse> link = co_await LinkBreakout(
        context_, request.call_id, identity, request.main_moderator_id, /*has_breakout_pin=*/false, deadline);
    if (!link) co_return link.GetError();
    request.change.moderator_identity = link->result.moderator_identity;
    request.change.link_sequence = link->result.link_sequence;
  }
  const Task<Result<std::map<std::string, uint64_t>>> inspection =
      breakout_updater_.InspectDestinations(request.call_id, request.change);
  std::map<std::string, CallId> destinations = std::exchange(request.change.destinations, {});
  const Result<std::map<CallId, uint64_t>> sequences = co_await ReadSequences(destinations);
  if (!sequences) co_return sequences.GetError();
  const Result<std::map<std::string, uint64_t>> return_numbers = co_await inspection;
  if (!return_numbers) co_return return_numbers.GetError();
  std::vector<Task<Result<CommandResponse>>> commands;
  do {
    ChangeSettings change = request.change;
    while (!destinations.empty() && change.destinations.size() < kMaxMovesPerCommand)
      change.destinations.insert(destinations.extract(destinations.begin()));
    for (const auto& [identity, call_id] : change.destinations) {
      if (!call_id.empty()) change.destination_sequences[call_id] = sequences->at(call_id);
      if (return_numbers->contains(identity)) change.return_numbers[identity] = return_numbers->at(identity);
    }
    commands.push_back(ExecuteCommand(context_, request.call_id, std::move(change),
                                      request_id != 0 ? request_id + commands.size() : 0));
  } while (!destinations.empty());
  std::optional<Result<CommandResponse>> outcome;
  std::vector<BreakoutUpdate> breakout_updates;
  for (const Task<Result<CommandResponse>>& command : commands) {
    Result<CommandResponse> response = co_await command;
    if (response) std::ranges::move(response->breakout_updates, std::back_inserter(breakout_updates));
    if (!outcome || (*outcome && (!response || response->settings.version > (*outcome)->settings.version)))
      outcome = std::move(response);
  }
  if (*outcome) (*outcome)->breakout_updates = std::move(breakout_updates);
  co_return *std::move(outcome);
}

CallRoutes::Response CallRoutes::ApplyChange(ChangeSettings change, ApiRequest api_request) {
  const SettingsAction action = change.action;
  Result<SettingsRequest> request = SettingsRequest::Parse(std::move(change), api_request);
  if (!request) co_return request.GetError();
  if (request->call_id.empty())
    request->call_id = fmt::format("{}call-{:016x}", GetTenantPrefix(api_request.tenant),
                                   context_.scheduler.GenerateRandom());
  const Result<CommandResponse> response = co_await CommitChange(*request, api_request.request_id);
  if (!response) co_return response.GetError();
  context_.counters.Increment("api_call_settings_changes");

  Channel<Result<RecordingSummary>> stops;
  if (response->result.recording_id)
    recording_service_.WaitForStop(*response->result.recording_id, stops.CreateCallback());
  const Task<Status> propagation =
      breakout_updater_.PropagateChange(request->call_id, request->change, *response, api_request.request_id);
  CallSettingsNotice notice{request->call_id};
  (response->is_excerpt ? notice.excerpt.emplace() : notice.settings) = response->settings;
  // The excerpt of one command lacks the identities of the others.
  const bool is_notice_complete =
      !response->is_excerpt || request->change.destinations.size() <= kMaxMovesPerCommand;
  const Task<std::vector<NodeId>> publication =
      is_notice_complete ? settings_publisher_.PublishSettings(notice)
                         : settings_publisher_.PublishStoredSettings(notice.call_id);
  const std::vector<NodeId> unreachable_nodes = co_await publication;
  const Status propagated = co_await propagation;
  if (!propagated) co_return propagated.GetError();
  if (!unreachable_nodes.empty()) {
    co_return Error{
        ErrorCode::kUnavailable,
        fmt::format(
            "the change is stored and will take effect, but it is unknown whether it has on node_ids={}",
            json::serialize(ToIdArray(unreachable_nodes)))};
  }
  if (IsRestriction(request->change)) {
    const Status status = co_await CheckNodesAfterRestore(context_, recording_service_.GetCatalog());
    if (!status) co_return status.GetError();
  }
  if (!request->change.identity.empty()) co_return DescribeIdentity(*request, *response);
  if (response->result.recording_id) std::ignore = co_await stops.Receive();
  const DescribeCallRequest describe_request{notice.call_id};
  const Result<CallDescription> description = co_await DescribeCall(describe_request);
  if (!description) co_return description.GetError();
  json::object call = ToCallJson(*description);
  if (action == SettingsAction::kEnd) call["had_participants"] = response->result.was_connected;
  call["unreachable_nodes"] = json::array();
  co_return call;
}

}  // namespace ronde
