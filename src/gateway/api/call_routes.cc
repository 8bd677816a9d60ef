#include "gateway/api/call_routes.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "call/protocol/controller_link.h"
#include "gateway/api/call_json.h"
#include "gateway/api/explanation_json.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/page_query.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

constexpr TimeDelta kRequestTimeout = 500ms;
constexpr TimeDelta kRetryDelay = 50ms;
// Outlasts the revocation of a failed controller.
constexpr TimeDelta kControllerTimeout = 3s;

bool IsActive(const CallDescription& description) { return description.summary.participant_count > 0; }

json::object ToCallJson(const CallDescription& description) {
  return ToCallJson(description.summary.call_id, IsActive(description) ? &description.summary : nullptr,
                    description.settings);
}

json::object DescribeIdentity(const CallSettingsNotice& notice, const SettingsOutcome& outcome,
                              WallTime now) {
  return {{"call_id", notice.call_id},
          {"identity", notice.identity},
          {"was_connected", outcome.was_connected},
          {"unreachable_nodes", ToIdArray(outcome.unreachable_nodes)},
          {"is_removed", notice.settings.removed_identities.contains(notice.identity)},
          {"muted", ToJson(notice.settings.GetMutedKinds(notice.identity, now))}};
}

}  // namespace

CallRoutes::CallRoutes(const ControllerContext& context, SettingsStore& settings_store, ClusterSurvey& survey,
                       RecordingService& recording_service)
    : context_(context),
      settings_store_(settings_store),
      recording_service_(recording_service),
      survey_(survey),
      settings_publisher_(context, settings_store, survey, recording_service),
      tasks_(context.scheduler) {}

void CallRoutes::AddRoutes(HttpRouter& router) {
  const auto add_route = [&](const char* method, std::string_view suffix,
                             std::function<Response(ApiRequest)> handler) {
    router.AddTaskRoute(method, fmt::format("/v1/calls{}", suffix), tasks_, std::move(handler));
  };
  const auto add_action = [&](std::string_view suffix, SettingsAction action) {
    add_route("POST", suffix, std::bind_front(&CallRoutes::ChangeSettings, this, action));
  };
  add_route("GET", "/{id}", std::bind_front(&CallRoutes::GetCall, this));
  add_route("GET", "/{id}/participants", std::bind_front(&CallRoutes::ListParticipants, this));
  add_route("GET", "/{id}/explain", std::bind_front(&CallRoutes::ExplainCall, this));
  add_action("", SettingsAction::kCreate);
  add_action("/{id}/layout", SettingsAction::kSetLayout);
  add_action("/{id}/end", SettingsAction::kEnd);
  add_action("/{id}/participants/{identity}/mute", SettingsAction::kMute);
  add_action("/{id}/participants/{identity}/remove", SettingsAction::kRemove);
  add_action("/{id}/participants/{identity}/readmit", SettingsAction::kReadmit);
}

template <typename Request>
Task<Result<typename Request::Response>> CallRoutes::CallController(Request request) {
  const Timestamp deadline = context_.scheduler.GetNow() + kControllerTimeout;
  while (true) {
    const NodeId node_id = SelectController(context_.membership, request.call_id).id;
    Channel<Result<typename Request::Response>> responses;
    context_.messenger.Call(node_id, request, kRequestTimeout, responses.CreateCallback());
    Result<typename Request::Response> response = co_await responses.Receive();
    if (response) co_return response;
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
  Result<std::optional<CallDescription>> description = co_await CallController(request);
  if (!description) co_return description.GetError();
  if (*description) co_return std::move(**description);
  Channel<Result<CallSettings>> reads;
  settings_store_.ReadSettings(request.call_id, reads.CreateCallback());
  const Result<CallSettings> settings = co_await reads.Receive();
  if (!settings) co_return settings.GetError();
  if (settings->version == Epoch{}) {
    co_return Error{ErrorCode::kNotFound,
                    fmt::format("call_id={} has no participants, and was not created", request.call_id)};
  }
  co_return CallDescription{.summary = {request.call_id}, .settings = *settings};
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
  co_return ToParticipantPageJson(*description, context_.scheduler.GetWallTime());
}

CallRoutes::Response CallRoutes::ExplainCall(ApiRequest request) {
  const Result<PageQuery> query = ParsePageQuery(request, "identity");
  if (!query) co_return query.GetError();
  const DescribeCallRequest page_request{request.path_parameters.at("id"), query->start_after,
                                         static_cast<uint32_t>(query->limit),
                                         request.query_parameters["identity"]};
  if (const Status status = ValidateCallId(page_request.call_id); !status) co_return status.GetError();
  Channel<Survey> surveys;
  survey_.CollectRecords({page_request.call_id, page_request.identity}, surveys.CreateCallback());
  Result<CallDescription> description = co_await DescribeCall(page_request);
  const Survey survey = co_await surveys.Receive();
  const bool has_records = !survey.records.events.empty() || !survey.records.connections.empty();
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
  std::set<NodeId> unreachable_nodes(survey.unreachable_nodes.begin(), survey.unreachable_nodes.end());
  for (size_t index = 0; index < participant_ids_by_edge.size(); ++index) {
    Answer answer = co_await answers.Receive();
    if (answer.second) {
      subscribers.merge(*answer.second);
    } else {
      unreachable_nodes.insert(answer.first);
    }
  }
  co_return ToExplanationJson(*description, subscribers, survey.records, unreachable_nodes);
}

CallRoutes::Response CallRoutes::ChangeSettings(SettingsAction action, ApiRequest api_request) {
  Result<SettingsRequest> request = SettingsRequest::Parse(action, api_request);
  if (!request) co_return request.GetError();
  if (request->call_id.empty())
    request->call_id = fmt::format("call-{:016x}", context_.scheduler.GenerateRandom());
  // A call that seems absent may be failing over, so it is not a reason to refuse.
  Channel<Result<CallSettings>> updates;
  settings_store_.UpdateSettings(
      request->call_id,
      [change = *request, &scheduler = context_.scheduler](CallSettings& settings) {
        return change.ApplyTo(settings, scheduler.GetWallTime());
      },
      updates.CreateCallback());
  const Result<CallSettings> settings = co_await updates.Receive();
  if (!settings && settings.GetError().code == ErrorCode::kUnavailable) {
    co_return Error{
        ErrorCode::kUnavailable,
        "it is unknown whether the change is stored, so repeat the request: " + settings.GetError().message};
  }
  if (!settings) co_return settings.GetError();
  context_.counters.Increment("api_call_settings_changes");

  const CallSettingsNotice notice{request->call_id, *settings, request->identity};
  // It finds the recording before the controller stops it, and so can wait for the last frames.
  std::optional<Task<Status>> stop;
  if (action == SettingsAction::kEnd)
    stop.emplace(StopActiveRecording({notice.call_id, settings->GetLastEndTime(), settings->version}));
  const SettingsOutcome outcome = co_await settings_publisher_.PublishSettings(notice);
  if (!outcome.unreachable_nodes.empty()) {
    co_return Error{
        ErrorCode::kUnavailable,
        fmt::format(
            "the change is stored and will take effect, but it is unknown whether it has on node_ids={}",
            json::serialize(ToIdArray(outcome.unreachable_nodes)))};
  }
  if (!notice.identity.empty()) co_return DescribeIdentity(notice, outcome, context_.scheduler.GetWallTime());
  if (stop) {
    const Status status = co_await *stop;
    if (!status) co_return status.GetError();
  }
  const DescribeCallRequest describe_request{notice.call_id};
  const Result<CallDescription> description = co_await DescribeCall(describe_request);
  if (!description) co_return description.GetError();
  json::object call = ToCallJson(*description);
  if (action == SettingsAction::kEnd) call["had_participants"] = outcome.was_connected;
  call["unreachable_nodes"] = ToIdArray(outcome.unreachable_nodes);
  co_return call;
}

Task<Status> CallRoutes::StopActiveRecording(StopRequest request) {
  Channel<Status> stops;
  recording_service_.StopCallRecording(request, stops.CreateCallback());
  co_return co_await stops.Receive();
}

}  // namespace ronde
