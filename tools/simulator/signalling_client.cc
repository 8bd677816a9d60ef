#include "tools/simulator/signalling_client.h"

#include <boost/json/serialize.hpp>

#include "tools/loadgen/client_conditions.h"
#include "tools/loadgen/client_group.h"
#include "tools/loadgen/client_protocol.h"
#include "tools/signalling_client/json_fields.h"
#include "tools/simulator/sampled_transport.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kHandoverDuration = 2s;

void ReplaceUfrags(std::string& sdp, const std::string& ufrag) {
  constexpr std::string_view kPrefix = "a=ice-ufrag:";
  for (size_t start = sdp.find(kPrefix); start != std::string::npos; start = sdp.find(kPrefix, start)) {
    start += kPrefix.size();
    sdp.replace(start, sdp.find('\r', start) - start, ufrag);
  }
}

void IgnoreEvents(EmulatedWebSocket& web_socket) {
  web_socket.SetCallbacks({.on_message = [](std::string_view) {}, .on_close = [] {}});
}

bool HasDenial(const SlotsMessageRecord& message) {
  return std::ranges::any_of(message.slots, [](const SlotRecord& slot) {
    return slot.mode == "refuse" || slot.mode == "downgrade";
  });
}

}  // namespace

SignallingClient::SignallingClient(const ClientEnvironment& environment, ClientIndex client_index,
                                   PacketlessClient& packetless, ClientHistory& history)
    : environment_(environment),
      client_index_(client_index),
      packetless_(packetless),
      history_(history),
      access_link_{{environment.scheduler, {}}, {environment.scheduler, {}}},
      backoff_(environment.scheduler),
      plan_timer_(environment.scheduler, [this] { state_ == State::kWaiting ? Join() : Leave(); }),
      state_timer_(environment.scheduler, [this] { HandleTimeout(); }) {
  const ClientConditions conditions = ComputeClientConditions(GetClientProfile(GetPlan().kind), {}, {});
  access_link_.uplink.SetConditions(conditions.uplink);
  access_link_.downlink.SetConditions(conditions.downlink);
  packetless.on_silence = [this](uint32_t generation) {
    if (generation == generation_) HandleSilence();
  };
  plan_timer_.StartAt(environment.clock.ToTimestamp(GetPlan().join_time));
}

void SignallingClient::Join() {
  connector_.emplace(environment_.scheduler, environment_.network, access_link_,
                     environment_.endpoints.http_addresses,
                     std::bind_front(&SignallingClient::SendJoin, this));
  StartFirstConnection();
  plan_timer_.StartAt(environment_.clock.ToTimestamp(GetPlan().leave_time));
}

void SignallingClient::StartFirstConnection() {
  state_ = State::kConnecting;
  history_.connections.push_back({.attempt_time = environment_.clock.GetNow()});
  connector_->StartFirstConnection(CreatePlacementLookup(environment_, client_index_));
}

void SignallingClient::Leave() {
  state_ = State::kLeft;
  connector_.reset();
  ConnectionRecord& record = history_.connections.back();
  if (!record.end_time) record.end_time = environment_.clock.GetNow();
  if (record.end_reason.empty()) record.end_reason = "left";
  for (EmulatedWebSocket* web_socket : {web_socket_.get(), previous_web_socket_.get()}) {
    if (web_socket == nullptr) continue;
    IgnoreEvents(*web_socket);
    web_socket->SendMessage(R"({"type":"leave"})");
  }
  state_timer_.StartAfter(ClientGroup::kLeaveDuration);
}

std::optional<ClientHandover> SignallingClient::HandOver() {
  std::optional<ClientHandover> handover;
  if (state_ == State::kJoined) handover = {history_.connections.back().node_id, resume_token_, generation_};
  state_ = State::kLeft;
  plan_timer_.Stop();
  connector_.reset();
  for (EmulatedWebSocket* web_socket : {web_socket_.get(), previous_web_socket_.get()}) {
    if (web_socket != nullptr) IgnoreEvents(*web_socket);
  }
  // The successor's join supersedes the session, so the call never loses the participant.
  state_timer_.StartAfter(kHandoverDuration);
  return handover;
}

void SignallingClient::StartConnecting(size_t parallel_count) {
  state_ = State::kConnecting;
  history_.connections.push_back({.attempt_time = environment_.clock.GetNow()});
  connector_->StartConnecting(parallel_count);
}

void SignallingClient::SendJoin(std::unique_ptr<EmulatedWebSocket> web_socket) {
  const ClientMedia media(environment_, client_index_, history_);
  std::string sdp =
      ClientOffer(environment_.scheduler, environment_.dtls_context, media.GetTracks()).GetSdp();
  ReplaceUfrags(sdp, PacketlessIdentity{client_index_, ++generation_}.FormatUfrag());

  web_socket_ = std::move(web_socket);
  web_socket_->SetCallbacks({.on_message =
                                 [this](std::string_view text) {
                                   const Status status = ReadJson(
                                       text, std::bind_front(&SignallingClient::HandleMessage, this));
                                   if (!status) Fail(status.GetError().message);
                                 },
                             .on_close = [this] { Fail("websocket closed"); }});
  web_socket_->SendMessage(FormatJoin(
      CreateJoinCredentials(environment_, client_index_, resume_token_, generation_, {}), sdp, media));
  state_ = State::kJoining;
  was_silent_while_joining_ = false;
  state_timer_.StartAfter(backoff_.GetJoinTimeout());
}

void SignallingClient::HandleMessage(const boost::json::value& message) {
  if (state_ == State::kFailed) return;
  const std::string type = GetString(message, "type");
  if (type == "error") {
    Fail("error " + GetString(message, "code"), ReadFailure(message));
  } else if (type == "redirect") {
    connector_->SetStandbys(ReadRedirect(message));
    Fail(type, {type});
  } else if (type == "reconnect") {
    Fail("reconnect: " + GetString(message, "reason"));
  } else if (type == "slots") {
    // The checker only counts the denials of a client without media.
    SlotsMessageRecord record = ReadSlotsMessage(message, environment_.clock.GetNow());
    if (HasDenial(record) || (!history_.slots_messages.empty() && HasDenial(history_.slots_messages.back())))
      history_.slots_messages.push_back(std::move(record));
  } else if (type == "pong" && state_ == State::kPinging) {
    state_ = State::kJoined;
    state_timer_.Stop();
  } else if (type == "joined") {
    ConnectionRecord& record = history_.connections.back();
    record.node_id = NodeId{GetInteger<uint32_t>(message, "node_id")};
    record.participant_id = ParticipantId{GetInteger<uint64_t>(message, "participant_id")};
    record.joined_time = environment_.clock.GetNow();
    previous_web_socket_.reset();
    backoff_.RecordJoin();
    state_ = State::kJoined;
    state_timer_.Stop();
    // The node may have stopped while the message was on the link.
    if (was_silent_while_joining_) HandleSilence();
  }
  if (type == "joined" || type == "resume_token") {
    resume_token_ = GetString(message, "resume_token");
    connector_->SetStandbys(ReadStandbys(message));
  }
}

void SignallingClient::HandleSilence() {
  was_silent_while_joining_ = state_ == State::kJoining;
  if (state_ != State::kJoined) return;
  state_ = State::kSilent;
  state_timer_.StartAfter(kSilenceBeforePing);
}

void SignallingClient::HandleTimeout() {
  if (state_ == State::kJoining) return Fail("no answer to join");
  if (state_ == State::kPinging) return Fail("no answer to ping");
  if (state_ == State::kSilent) {
    state_ = State::kPinging;
    web_socket_->SendMessage(R"({"type":"ping"})");
    return state_timer_.StartAfter(kPongTimeout);
  }
  if (state_ == State::kLeft) {
    web_socket_.reset();
    return previous_web_socket_.reset();
  }
  IgnoreEvents(*web_socket_);
  if (history_.connections.back().joined_time) previous_web_socket_ = std::move(web_socket_);
  web_socket_.reset();
  if (resume_token_.empty() && history_.connections.back().is_refused_for_load) return StartFirstConnection();
  StartConnecting(history_.connections.back().end_reason == "redirect" ? 1 : kParallelReconnectCount);
}

void SignallingClient::Fail(std::string reason, const SessionFailure& failure) {
  if (state_ == State::kFailed) return;
  const TimeDelta delay =
      state_ == State::kJoining ? backoff_.RecordFailedJoin(failure) : backoff_.RecordLostSession();
  if (failure.error_code == "unauthenticated") resume_token_.clear();
  state_ = State::kFailed;
  history_.connections.back().is_refused_for_load = failure.retry_after > 0us;
  history_.connections.back().end_time = environment_.clock.GetNow();
  history_.connections.back().end_reason = std::move(reason);
  state_timer_.StartAfter(delay);
}

}  // namespace ronde::tools
