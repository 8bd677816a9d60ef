#include "tools/loadgen/host_script_runner.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "tools/loadgen/client_group.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using enum HostAction;

constexpr TimeDelta kAttemptTimeout = 12s;
constexpr TimeDelta kRetryDelay = 300ms;

bool StartsClient(const HostStep& step) {
  return step.action == kJoin || step.action == kWatch || step.action == kResume;
}

RunPlan CreatePlan(const HostScript& script, const Workload& workload) {
  RunPlan plan{.workload = {.duration = workload.duration, .groups = {{}}},
               .calls = {{.call_id = script.call_id}}};
  // A few clients of one call would otherwise share a node.
  plan.workload.cluster.placement =
      script.is_measured ? workload.cluster.placement : WorkloadPlacement::kRandom;
  for (const HostStep& step : script.steps) {
    if (!StartsClient(step)) continue;
    plan.clients.push_back({.kind = ClientKind::kPhone,
                            .has_camera = step.action != kWatch,
                            .is_muted = true,
                            .join_time = step.time,
                            .leave_time = workload.duration});
    plan.identities.push_back(step.subjects.front().first);
  }
  return plan;
}

json::object CreateBody(HostAction action) {
  if (action == kDemote || action == kPromote) return {{"can_publish", action == kPromote}};
  if (action == kHide || action == kShow) return {{"is_hidden", action == kHide}};
  if (action == kBlock || action == kUnblock) return {{"can_subscribe", action == kUnblock}};
  if (action == kSendToWaitingRoom || action == kAdmit) return {{"is_waiting", action != kAdmit}};
  if (action == kLock || action == kUnlock) return {{"is_locked", action == kLock}};
  if (action == kOpenWaitingRoom) return {{"has_waiting_room", true}};
  return {{"max_participants", action == kLimit ? HostScript::kParticipantLimit : 0}};
}

// `moves` is by the index of the call that gets the request.
std::vector<HttpRequest> CreateMoveRequests(const HostScript& script,
                                            const std::map<int, json::array>& moves) {
  std::vector<HttpRequest> requests;
  requests.reserve(moves.size());
  for (const auto& [call_index, entries] : moves) {
    requests.push_back({"POST", fmt::format("/v1/calls/{}/moves", script.GetCallId(call_index)), "",
                        json::serialize(json::object{{"moves", entries}})});
  }
  return requests;
}

}  // namespace

HostScriptRunner::HostScriptRunner(Scheduler& scheduler, ClientNetwork& network, const RunClock& clock,
                                   const ClusterEndpoints& endpoints, ApiClient& api_client,
                                   const Workload& workload, const HostScript& script,
                                   HostScriptHistory& history)
    : scheduler_(scheduler),
      clock_(clock),
      api_client_(api_client),
      script_(script),
      history_(history),
      plan_(CreatePlan(script, workload)),
      environment_{scheduler, network, clock, dtls_context_, counters_, endpoints, plan_} {
  ClientIndex client_index = 0;
  for (const HostStep& step : script.steps) {
    for (const auto& subject : step.subjects) identities_.try_emplace(subject.first);
    ScheduleAction(step.time, [this, &step, client_index] { RunStep(step, client_index); });
    if (StartsClient(step)) ++client_index;
  }
  ScheduleAction(workload.duration, [this] { ListParticipants(0, "", {}); });
}

void HostScriptRunner::ScheduleAction(RunTime time, std::function<void()> action) {
  scheduler_.ScheduleTask(clock_.ToTimestamp(time), guard_.Bind(std::move(action)));
}

void HostScriptRunner::RunStep(const HostStep& step, ClientIndex client_index) {
  if (StartsClient(step)) return StartClient(step, client_index);
  if (step.action == kLeave) return StopClient(identities_[step.subjects.front().first]);
  if (step.action == kDrop) return identities_[step.subjects.front().first].client.reset();
  if (step.action == kRecord || step.action == kStream) return StartRecordingOrStream(step);
  if (step.action == kMove) return StartMove(step);
  HasIdentity(step.action) ? ChangeIdentity(step) : ChangeMainCall(step);
}

void HostScriptRunner::StartRecordingOrStream(const HostStep& step) {
  const HttpRequest request =
      step.action == kRecord
          ? HttpRequest{"POST", "/v1/recordings", "",
                        json::serialize(json::object{{"call_id", script_.call_id}})}
          : HttpRequest{"POST", fmt::format("/v1/calls/{}/streams", script_.call_id), "",
                        R"({"url": "rtmp://silent.test/live/key", "idempotency_key": "script"})"};
  HostChangeRecord& record = history_.starts.emplace_back(HostChangeRecord{step});
  SendRequest(request, record, [this, &record] { record.confirm_time = clock_.GetNow(); });
}

void HostScriptRunner::ChangeIdentity(const HostStep& step) {
  const HostAction action = step.action;
  const std::string& name = step.subjects.front().first;
  Identity& identity = identities_[name];
  if (action == kReadmit && (identity.pending_count > 0 || !identity.is_removed)) return;
  const bool is_restriction = action == kDemote || action == kHide || action == kBlock ||
                              action == kSendToWaitingRoom || action == kRemove;
  const int call_index =
      step.is_in_breakout && is_restriction && identity.IsSettled() ? *identity.call_index : 0;
  const std::string target = fmt::format("/v1/calls/{}/participants/{}", script_.GetCallId(call_index), name);
  if (action == kRemove || action == kReadmit) {
    identity.is_removed = action == kRemove;
    return SendChange(step, {"POST", fmt::format("{}/{}", target, GetName(action))}, {&identity});
  }
  const HttpRequest request = action == kRecall
                                  ? HttpRequest{"POST", target + "/move", "",
                                                json::serialize(json::object{{"call_id", script_.call_id}})}
                                  : HttpRequest{"PATCH", target, "", json::serialize(CreateBody(action))};
  SendChange(step, request, IsRecall(action) ? std::vector{&identity} : std::vector<Identity*>());
}

void HostScriptRunner::ChangeMainCall(const HostStep& step) {
  const std::string target = "/v1/calls/" + script_.call_id;
  if (step.action != kEnd && step.action != kReopen)
    return SendChange(step, {"PATCH", target, "", json::serialize(CreateBody(step.action))}, {});
  std::vector<Identity*> identities;
  identities.reserve(identities_.size());
  for (auto& [name, identity] : identities_) identities.push_back(&identity);
  if (step.action == kReopen && !is_ended_) return;
  is_ended_ = step.action == kEnd;
  SendChange(step,
             is_ended_ ? HttpRequest{"POST", target + "/end"}
                       : HttpRequest{"POST", "/v1/calls", "",
                                     json::serialize(json::object{{"call_id", script_.call_id}})},
             std::move(identities));
}

void HostScriptRunner::SendChange(const HostStep& step, const HttpRequest& request,
                                  std::vector<Identity*> identities) {
  for (Identity* identity : identities) {
    // Two recalls have the same result in either order.
    if (IsRecall(step.action))
      identity->call_index =
          identity->pending_count == 0 || identity->call_index == 0 ? std::optional(0) : std::nullopt;
    ++identity->pending_count;
  }
  HostChangeRecord& record = history_.changes.emplace_back(HostChangeRecord{step});
  SendRequest(request, record, [this, &record, identities = std::move(identities)] {
    record.confirm_time = clock_.GetNow();
    if (record.has_unknown_attempt) return;
    for (Identity* identity : identities) --identity->pending_count;
  });
}

void HostScriptRunner::StartClient(const HostStep& step, ClientIndex client_index) {
  const std::string& name = step.subjects.front().first;
  Identity& identity = identities_[name];
  std::optional<ClientHandover> session;
  if (step.action == kResume) {
    if (identity.client) session = identity.client->FindSession();
    if (!session) return;
    session->node_id = NodeId(scheduler_.GenerateRandom() % environment_.endpoints.http_addresses.size());
  }
  identity.client.reset();
  ClientHistory& history = history_.clients.emplace_back(ScriptClientRecord{name}).history;
  history.call_messages.emplace();
  identity.client = std::make_unique<SyntheticClient>(environment_, client_index,
                                                      std::vector<const WorkloadEvent*>(), history, session);
}

void HostScriptRunner::StopClient(Identity& identity) {
  if (!identity.client) return;
  identity.client->Leave();
  ScheduleAction(clock_.GetNow() + ClientGroup::kLeaveDuration,
                 [client = std::shared_ptr(std::move(identity.client))] {});
}

// The second request ends the forwarding out of the destination, so that an identity without a client can be
// moved on from there.
void HostScriptRunner::StartMove(HostStep step) {
  std::erase_if(step.subjects, [this](const auto& subject) {
    const Identity& identity = identities_[subject.first];
    return !identity.IsSettled() || identity.is_removed || is_ended_ || identity.call_index == subject.second;
  });
  if (step.subjects.empty()) return;
  std::map<int, json::array> departures;
  std::map<int, json::array> arrivals;
  for (const auto& [name, destination] : step.subjects) {
    Identity& identity = identities_[name];
    const json::object move{{"identity", name}, {"call_id", script_.GetCallId(destination)}};
    departures[*std::exchange(identity.call_index, destination)].push_back(move);
    if (!script_.is_measured) arrivals[destination].push_back(move);
    ++identity.pending_count;
  }
  HostChangeRecord& record = history_.changes.emplace_back(HostChangeRecord{std::move(step)});
  SendRequests(CreateMoveRequests(script_, departures), record, [this, &record, arrivals] {
    record.confirm_time = clock_.GetNow();
    SendRequests(CreateMoveRequests(script_, arrivals), record, [this, &record] {
      // A delayed attempt could undo a later move.
      if (record.has_unknown_attempt) return;
      for (const auto& subject : record.step.subjects) --identities_[subject.first].pending_count;
    });
  });
}

void HostScriptRunner::SendRequests(const std::vector<HttpRequest>& requests, HostChangeRecord& record,
                                    const std::function<void()>& on_confirmed) {
  if (requests.empty()) return on_confirmed();
  const auto pending_count = std::make_shared<size_t>(requests.size());
  for (const HttpRequest& request : requests) {
    SendRequest(request, record, [pending_count, on_confirmed] {
      if (--*pending_count == 0) on_confirmed();
    });
  }
}

void HostScriptRunner::SendRequest(const HttpRequest& request, HostChangeRecord& record,
                                   const std::function<void()>& on_success) {
  api_client_.SendAttempt(
      request, kAttemptTimeout, guard_.Bind([=, this, &record](size_t, const Result<HttpResponse>& response) {
        if (response && response->status == 200) return on_success();
        if (response && response->status < 500) {
          record.refusal_time = clock_.GetNow();
          return void(record.refusal = response->body);
        }
        record.has_unknown_attempt = true;
        if (clock_.GetNow() + kRetryDelay < plan_.workload.duration)
          ScheduleAction(clock_.GetNow() + kRetryDelay,
                         [=, this, &record] { SendRequest(request, record, on_success); });
      }));
}

// A call whose listing fails has no entry in the history.
void HostScriptRunner::ListParticipants(int call_index, const std::string& start_after,
                                        std::set<std::string> identities) {
  if (call_index > script_.breakout_count) {
    for (auto& [name, identity] : identities_) {
      if (identity.client) history_.running_identities.insert(name);
      StopClient(identity);
    }
    return ScheduleAction(clock_.GetNow() + ClientGroup::kLeaveDuration, [this] { is_finished_ = true; });
  }
  const std::string target = fmt::format("/v1/calls/{}/participants?limit=1000&start_after={}",
                                         script_.GetCallId(call_index), start_after);
  api_client_.SendAttempt(
      {"GET", target}, kAttemptTimeout,
      guard_.Bind([this, call_index, identities = std::move(identities)](
                      size_t, const Result<HttpResponse>& response) mutable {
        std::string next_start_after;
        const auto read_page = [&](const json::value& page) {
          for (const json::value& participant : GetArray(page, "participants"))
            identities.insert(GetString(participant, "identity"));
          if (!page.at("next_start_after").is_null()) next_start_after = GetString(page, "next_start_after");
        };
        const bool is_listed = response && (response->status == 404 ||
                                            (response->status == 200 && ReadJson(response->body, read_page)));
        if (!next_start_after.empty())
          return ListParticipants(call_index, next_start_after, std::move(identities));
        if (is_listed) history_.listed_identities[call_index] = std::move(identities);
        ListParticipants(call_index + 1, "", {});
      }));
}

}  // namespace ronde::tools
