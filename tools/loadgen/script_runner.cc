#include "tools/loadgen/script_runner.h"

#include <fmt/format.h>

#include "tools/loadgen/client_group.h"
#include "tools/loadgen/track_snapshot.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

// A node answers a stop request after at most 10 s.
constexpr TimeDelta kAttemptTimeout = 12s;
constexpr int kMaxAttemptCount = 3;
constexpr TimeDelta kRetryDelay = 300ms;
// A replaced client keeps trying to resume for this long, and must never succeed.
constexpr TimeDelta kReplacedClientLifetime = 3s;

bool StartsClient(const ScriptStep& step) {
  return step.action == ScriptAction::kJoin || step.action == ScriptAction::kResume;
}

RunPlan CreateScriptPlan(const CallScript& script, const Workload& workload) {
  const RunTime run_duration = workload.duration;
  RunPlan plan{.workload = {.duration = run_duration, .groups = {{}}},
               .calls = {{.call_id = script.call_id}}};
  // The clients of one call are then on different nodes.
  plan.workload.cluster.placement = WorkloadPlacement::kRandom;
  // They select no region, and have the SDK's timeouts for a join across regions.
  plan.workload.cluster.region_links = workload.cluster.region_links;
  for (const ScriptStep& step : script.steps) {
    if (!StartsClient(step)) continue;
    if (script.has_speech)
      plan.calls[0].speaker_turns.push_back(
          {step.time, run_duration, static_cast<ClientIndex>(plan.clients.size())});
    plan.clients.push_back({.kind = ClientKind::kPhone,
                            .has_camera = true,
                            .is_muted = !script.has_speech,
                            .join_time = step.time,
                            .leave_time = run_duration});
    plan.identities.push_back(step.identity);
  }
  return plan;
}

HttpRequest CreateRequest(ScriptAction action, const CallId& call_id, const std::string& subject) {
  const std::string call_path = "/v1/calls/" + call_id;
  const std::string participant_path = fmt::format("{}/participants/{}/", call_path, subject);
  const std::string call_body = fmt::format(R"({{"call_id":"{}"}})", call_id);
  switch (action) {
    case ScriptAction::kMute:
    case ScriptAction::kUnmute:
      return {"POST", participant_path + "mute", "",
              fmt::format(R"({{"kind":"camera","muted":{}}})", action == ScriptAction::kMute)};
    case ScriptAction::kCreate:
      return {"POST", "/v1/calls", "", call_body};
    case ScriptAction::kEnd:
      return {"POST", call_path + "/end"};
    case ScriptAction::kStartRecording:
      return {"POST", "/v1/recordings", "", call_body};
    case ScriptAction::kStopRecording:
      return {"POST", fmt::format("/v1/recordings/{}/stop", subject)};
    case ScriptAction::kGetCall:
      return {"GET", call_path};
    case ScriptAction::kListParticipants:
      return {"GET", call_path + "/participants"};
    case ScriptAction::kListRecordings:
      return {"GET", "/v1/recordings?call_id=" + call_id};
    default:
      return {"POST", participant_path + std::string(GetName(action))};
  }
}

}  // namespace

ScriptRunner::ScriptRunner(Scheduler& scheduler, ClientNetwork& network, const RunClock& clock,
                           const ClusterEndpoints& endpoints, ApiClient& api_client, const CallScript& script,
                           const Workload& workload, ScriptHistory& history)
    : scheduler_(scheduler),
      clock_(clock),
      api_client_(api_client),
      script_(script),
      history_(history),
      plan_(CreateScriptPlan(script, workload)),
      environment_{scheduler, network, clock, dtls_context_, counters_, endpoints, plan_} {
  for (const std::string& identity : plan_.identities) history_.clients.push_back({identity});
  for (const ScriptStep& step : script.steps) ScheduleAction(step.time, [this, &step] { RunStep(step); });
  ScheduleAction(workload.duration, [this] { FinishScript(); });
}

void ScriptRunner::ScheduleAction(RunTime time, std::function<void()> action) {
  scheduler_.ScheduleTask(clock_.ToTimestamp(time), guard_.Bind(std::move(action)));
}

void ScriptRunner::RunStep(const ScriptStep& step) {
  if (StartsClient(step)) return StartClient(step);
  if (step.action == ScriptAction::kStopRecording) {
    if (!recording_id_.empty()) SendRequest(step.action, recording_id_, kMaxAttemptCount);
  } else if (IsApiRequest(step.action)) {
    SendRequest(step.action, step.identity, IsApiChange(step.action) ? kMaxAttemptCount : 1);
  } else if (const std::optional<ClientIndex> index = identities_[step.identity].client_index) {
    StopClient(*index, step.action == ScriptAction::kLeave);
  }
}

void ScriptRunner::StartClient(const ScriptStep& step) {
  const ClientIndex index = next_client_index_++;
  Identity& identity = identities_[step.identity];
  std::optional<ClientHandover> session;
  if (step.action == ScriptAction::kResume) {
    // Two clients must not use one connection generation.
    for (ClientIndex other_index = 0; other_index < index; ++other_index) {
      if (plan_.identities[other_index] == step.identity) StopClient(other_index, /*sends_leave=*/false);
    }
    if (!identity.last_session) return;
    session = identity.last_session;
    session->node_id = NodeId(scheduler_.GenerateRandom() % environment_.endpoints.http_addresses.size());
    history_.clients[index].resumed_participant_id = identity.last_participant_id;
  } else if (identity.client_index) {
    ScheduleAction(step.time + kReplacedClientLifetime,
                   [this, replaced_index = *identity.client_index] { StopClient(replaced_index, false); });
  }
  identity.client_index = index;
  clients_[index] = std::make_unique<SyntheticClient>(
      environment_, index, std::vector<const WorkloadEvent*>(), history_.clients[index].history, session);
}

void ScriptRunner::StopClient(ClientIndex client_index, bool sends_leave) {
  const auto entry = clients_.extract(client_index);
  if (!entry) return;
  ScriptClientRecord& record = history_.clients[client_index];
  Identity& identity = identities_[record.identity];
  const std::optional<ClientHandover> session = entry.mapped()->FindSession();
  if (session && client_index >= identity.last_session_client_index) {
    identity.last_session_client_index = client_index;
    identity.last_session = session;
    for (const ConnectionRecord& connection : record.history.connections) {
      if (connection.participant_id != ParticipantId{})
        identity.last_participant_id = connection.participant_id;
    }
  }
  if (!sends_leave) {
    ConnectionRecord& last_attempt = record.history.connections.back();
    last_attempt.end_time = last_attempt.end_time.value_or(clock_.GetNow());
    return;
  }
  entry.mapped()->Leave();
  ScheduleAction(clock_.GetNow() + ClientGroup::kLeaveDuration,
                 [client = std::shared_ptr(std::move(entry.mapped()))] {});
}

void ScriptRunner::SendRequest(ScriptAction action, const std::string& subject, int remaining_attempt_count) {
  ++pending_request_count_;
  api_client_.SendAttempt(
      CreateRequest(action, script_.call_id, subject), kAttemptTimeout,
      guard_.Bind(
          [=, this, send_time = clock_.GetNow()](size_t node_index, const Result<HttpResponse>& response) {
            --pending_request_count_;
            const int status = response ? response->status : 0;
            history_.requests.push_back({action, subject, NodeId(node_index), send_time, clock_.GetNow(),
                                         status, response ? response->body : response.GetError().message});
            if (action == ScriptAction::kStartRecording && status == 200) {
              // The checker reports a malformed response.
              std::ignore = ReadJson(response->body, [this](const boost::json::value& recording) {
                recording_id_ = GetString(recording, "recording_id");
              });
            }
            if (action == ScriptAction::kStopRecording && status == 200)
              ReadFirstSpeech(subject, response->body);
            if ((status != 0 && status < 500) || remaining_attempt_count == 1) return;
            ++pending_request_count_;
            ScheduleAction(clock_.GetNow() + kRetryDelay, [=, this] {
              --pending_request_count_;
              SendRequest(action, subject, remaining_attempt_count - 1);
            });
          }));
}

void ScriptRunner::ReadFirstSpeech(const std::string& recording_id, const std::string& summary) {
  bool is_stopped = false;
  std::ignore = ReadJson(summary, [&](const boost::json::value& recording) {
    is_stopped =
        GetString(recording, "state") == "stopped" && GetString(recording, "recording_id") == recording_id;
  });
  if (!is_stopped || !stopped_recording_ids_.insert(recording_id).second) return;
  ++pending_request_count_;
  ReadTrackSnapshot(scheduler_, clock_, api_client_, recording_id, /*deadline=*/{},
                    guard_.Bind([this, recording_id](std::optional<TrackHistory> speech) {
                      --pending_request_count_;
                      if (speech) history_.first_speech[recording_id] = *std::move(speech);
                    }));
}

void ScriptRunner::FinishScript() {
  while (!clients_.empty()) StopClient(clients_.begin()->first, /*sends_leave=*/true);
  if (pending_request_count_ > 0)
    return ScheduleAction(clock_.GetNow() + kRetryDelay, [this] { FinishScript(); });
  reader_.emplace(scheduler_, clock_, api_client_, script_.call_id, history_);
}

}  // namespace ronde::tools
