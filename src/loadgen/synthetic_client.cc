#include "loadgen/synthetic_client.h"

#include <fmt/format.h>

#include "auth/tokens.h"
#include "loadgen/client_conditions.h"

namespace ronde {
namespace {

constexpr size_t kParallelReconnectCount = 2;
// After an error other than `unavailable`, which another node would probably repeat.
constexpr TimeDelta kRejectedJoinDelay = 500ms;
// Far longer than any step of a node's clock.
constexpr TimeDelta kTokenLifetime = 24h * 365;

std::string_view GetLayoutName(CompositeLayout layout) {
  return layout == CompositeLayout::kGrid ? "grid" : "speaker";
}

std::string_view GetViewName(ClientKind kind, const CallGroup& group) {
  if (kind == ClientKind::kBrowser) return GetLayoutName(group.view);
  return kind == ClientKind::kPhone ? "main" : "composite";
}

}  // namespace

SyntheticClient::SyntheticClient(const ClientEnvironment& environment, ClientIndex client_index,
                                 std::vector<const WorkloadEvent*> events, ClientHistory& history)
    : scheduler_(environment.scheduler),
      environment_{scheduler_,           environment.network,   environment.clock, environment.dtls_context,
                   environment.counters, environment.endpoints, environment.plan},
      client_index_(client_index),
      planned_client_(environment.plan.clients[client_index]),
      events_(std::move(events)),
      history_(history),
      link_{{scheduler_, {}}, {scheduler_, {}}},
      media_(environment_, client_index, history),
      event_timer_(scheduler_, [this] { ApplyEvents(); }),
      keyframe_request_timer_(scheduler_,
                              [this] {
                                if (session_) session_->RequestKeyframes();
                              }),
      retry_timer_(scheduler_, [this] { StartConnecting(kParallelReconnectCount); }) {
  ApplyEvents();
  connector_.emplace(scheduler_, environment_.network, link_, environment_.endpoints.http_addresses,
                     std::bind_front(&SyntheticClient::SendJoin, this));
  StartConnecting(1);
}

void SyntheticClient::Leave() {
  event_timer_.Stop();
  keyframe_request_timer_.Stop();
  retry_timer_.Stop();
  connector_.reset();
  if (session_) session_->Leave();
  if (joining_session_) joining_session_->Leave();
  ConnectionRecord& last_attempt = history_.connections.back();
  if (!last_attempt.end_time) last_attempt.end_time = environment_.clock.GetNow();
}

void SyntheticClient::ApplyEvents() {
  const RunTime now = environment_.clock.GetNow();
  const ClientConditions conditions =
      ComputeClientConditions(GetClientProfile(planned_client_.kind), events_, now);
  link_.uplink.SetConditions(conditions.uplink);
  link_.downlink.SetConditions(conditions.downlink);
  scheduler_.SetWallClockOffset(conditions.wall_clock_offset);
  if (session_) session_->UpdatePacingRate();
  keyframe_request_timer_.Stop();
  if (conditions.keyframe_requests_per_second > 0) {
    keyframe_request_timer_.StartPeriodic(FromSeconds(1 / conditions.keyframe_requests_per_second));
  }
  for (const WorkloadEvent* event : events_) {
    for (const RunTime time : {event->time, event->time + event->duration.value_or(0s)}) {
      if (time > now) event_timer_.StartNoLaterThan(environment_.clock.ToTimestamp(time));
    }
  }
}

void SyntheticClient::StartConnecting(size_t parallel_count) {
  history_.connections.push_back({.attempt_time = environment_.clock.GetNow()});
  connector_->StartConnecting(parallel_count);
}

std::string SyntheticClient::CreateToken() const {
  const PlannedCall& call = environment_.plan.calls[planned_client_.call_index];
  const CallGroup& group = environment_.plan.GetGroup(call);
  JoinClaims claims{.call_id = call.call_id,
                    .identity = fmt::format("{}-{}", GetName(planned_client_.kind), client_index_),
                    .layout = std::string(GetLayoutName(group.view)),
                    .expiry_time = scheduler_.GetWallTime() + kTokenLifetime};
  if (group.encoder_node) claims.encoder_node = static_cast<NodeId>(*group.encoder_node);
  return CreateJoinToken(claims, environment_.endpoints.keys.token_key);
}

void SyntheticClient::SendJoin(std::unique_ptr<EmulatedWebSocket> web_socket) {
  const CallGroup& group = environment_.plan.GetGroup(environment_.plan.calls[planned_client_.call_index]);
  boost::json::object credentials;
  credentials["view"].emplace_object()["layout"] = GetViewName(planned_client_.kind, group);
  ++generation_;
  if (resume_token_.empty()) {
    credentials["token"] = CreateToken();
  } else {
    credentials["resume"] = {
        {"token", resume_token_}, {"generation", generation_}, {"positions", FormatPositions(positions_)}};
  }
  joining_session_ = std::make_unique<ClientSession>(
      ClientSession::Client{environment_, history_, link_, media_, positions_}, std::move(web_socket),
      std::move(credentials), backoff_.GetJoinTimeout(),
      ClientSession::Callbacks{
          .on_joined = [this] { HandleJoined(); },
          .on_resume_token =
              [this](std::string resume_token, const std::vector<SocketAddress>& standbys) {
                resume_token_ = std::move(resume_token);
                connector_->SetStandbys(standbys);
              },
          .on_failed = [this](const std::string& error_code) { HandleFailure(error_code); }});
}

void SyntheticClient::HandleJoined() {
  const bool is_resumed = session_ != nullptr;
  session_ = std::move(joining_session_);
  backoff_.RecordJoin();
  if (is_resumed) session_->SendPositions();
}

// A session fails only once, so a failure while a join is in progress is that of the joining session.
TimeDelta SyntheticClient::ComputeRetryDelay(const std::string& error_code) {
  if (!joining_session_) return backoff_.RecordLostSession();
  if (error_code.empty()) return backoff_.RecordUnansweredJoin();
  return error_code == "unavailable" ? backoff_.RecordRefusal() : kRejectedJoinDelay;
}

void SyntheticClient::HandleFailure(const std::string& error_code) {
  const TimeDelta delay = ComputeRetryDelay(error_code);
  joining_session_.reset();
  if (error_code == "unauthenticated") resume_token_.clear();
  if (delay > 0us) return retry_timer_.StartAfter(delay);
  StartConnecting(kParallelReconnectCount);
}

}  // namespace ronde
