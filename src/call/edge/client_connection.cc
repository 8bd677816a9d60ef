#include "call/edge/client_connection.h"

#include <spdlog/spdlog.h>

#include "call/protocol/placement_request.h"

namespace ronde {
namespace {

constexpr TimeDelta kJoinTimeout = 10s;
constexpr TimeDelta kMessageInterval = 20ms;
constexpr int kMaxMessageBurst = 100;

}  // namespace

ClientConnection::ClientConnection(const Host& host, std::unique_ptr<WebSocket> web_socket,
                                   std::function<void()> on_closed)
    : host_(host),
      web_socket_(std::move(web_socket)),
      join_timer_(host.context.scheduler,
                  [this] {
                    CloseWithError({ErrorCode::kTimeout, "no join, or no commit of a handover, within 10 s"});
                  }),
      close_timer_(host.context.scheduler, std::move(on_closed)) {
  web_socket_->SetCallbacks({[this](std::string_view text) { HandleText(text); }, [this] { Close(); }});
  join_timer_.StartAfter(kJoinTimeout);
}

void ClientConnection::AdviseReconnect(std::string_view reason) {
  if (session_) web_socket_->SendMessage(FormatReconnect(reason));
}

void ClientConnection::OfferHandover(const NodeRecord& target) {
  web_socket_->SendMessage(FormatHandover(GetSignallingUrl(target)));
  if (session_) session_->GetEgress().SuspendVideoOnSlowLink();
}

void ClientConnection::RefreshResumeInfo(bool has_membership_changed) {
  const Timestamp now = host_.context.scheduler.GetNow();
  const bool is_token_old =
      now - token_time_ > kResumeTokenLifetime / 4 || token_key_version_ != host_.token_key.GetVersion();
  if (!session_ || (!has_membership_changed && !is_token_old)) return;
  const ResumeInfo resume = CreateResumeInfo(admission_, standby_group_, host_.token_key, host_.context);
  if (!is_token_old && resume.standbys == standbys_) return;
  standbys_ = resume.standbys;
  token_time_ = now;
  token_key_version_ = host_.token_key.GetVersion();
  web_socket_->SendMessage(FormatResumeToken(resume));
}

bool ClientConnection::ConsumeRateLimit() {
  const Timestamp now = host_.context.scheduler.GetNow();
  conforming_time_ = std::max(conforming_time_, now) + kMessageInterval;
  return conforming_time_ - now <= kMaxMessageBurst * kMessageInterval;
}

void ClientConnection::HandleText(std::string_view text) {
  if (close_timer_.IsRunning()) return;
  if (!ConsumeRateLimit()) {
    return CloseWithError(
        {ErrorCode::kResourceExhausted, "more than 50 messages per second, or 100 in a burst"});
  }
  const Result<ClientMessage> message = ParseClientMessage(text);
  const Status status = message ? DispatchMessage(*message) : message.GetError();
  if (status) return;
  host_.context.counters.Increment("edge_rejected_messages");
  if (!session_) return CloseWithError(status.GetError());
  web_socket_->SendMessage(FormatError(status.GetError()));
}

Status ClientConnection::DispatchMessage(const ClientMessage& message) {
  if (std::holds_alternative<PingMessage>(message)) {
    web_socket_->SendMessage(FormatPong());
    return kOk;
  }
  if (const auto* join = std::get_if<JoinMessage>(&message)) return Join(*join);
  if (!session_) return Error{ErrorCode::kInvalidArgument, "the first message must be join"};

  if (const auto* source = std::get_if<SourceMessage>(&message))
    return session_->SetSourceEnabled(source->kind, source->is_enabled);
  if (const auto* view = std::get_if<ViewMessage>(&message)) {
    session_->GetEgress().SetView(view->view);
  } else if (const auto* positions = std::get_if<PositionsMessage>(&message)) {
    AdvancePositions(positions->positions);
    session_->GetEgress().SetMinReplayTime(host_.context.scheduler.GetNow());
  } else if (const auto* roster = std::get_if<RosterMessage>(&message)) {
    session_->SendRosterPage(*roster);
  } else if (const auto* data = std::get_if<PublishDataMessage>(&message)) {
    session_->PublishData(*data);
  } else if (const auto* recording = std::get_if<RecordingMessage>(&message)) {
    SetRecording(*recording);
  } else if (std::holds_alternative<CommitMessage>(message)) {
    join_timer_.Stop();
    session_->CommitHandover();
    session_->GetEgress().SetMinReplayTime(host_.context.scheduler.GetNow());
  } else if (std::holds_alternative<LeaveMessage>(message)) {
    session_->MarkAsLeft();
    Close();
  }
  return kOk;
}

Status ClientConnection::Join(const JoinMessage& join) {
  if (session_ || is_placing_)
    return Error{ErrorCode::kConflict, "this connection has already joined a call"};
  const EdgeContext& context = host_.context;
  if (!context.membership.HasLease())
    return Error{ErrorCode::kUnavailable, "this node is cut off from the cluster: try another node"};
  Result<Admission> admission = AdmitClient(join, host_.token_key, context);
  if (!admission) return admission.GetError();
  admission_ = *std::move(admission);
  if (!join.allows_redirect || join.resume || context.placement != PlacementStrategy::kTogether) {
    if (context.membership.IsUnschedulable(context.membership.GetSelf().identity.id))
      return Error{ErrorCode::kUnavailable, "this node is draining: try another node"};
    return StartSession(join);
  }
  is_placing_ = true;
  RequestPlacement(context.messenger, context.membership,
                   {admission_.call_id, context.placement, context.membership.GetSelf().identity.id}, guard_,
                   [this, join](const NodeRecord& node) { HandlePlacement(join, node); });
  return kOk;
}

void ClientConnection::HandlePlacement(JoinMessage join, const NodeRecord& node) {
  if (close_timer_.IsRunning()) return;
  is_placing_ = false;
  if (node.identity != host_.context.membership.GetSelf().identity) {
    host_.context.counters.Increment("edge_redirects");
    web_socket_->SendMessage(FormatRedirect(GetSignallingUrl(node)));
    return Close();
  }
  // The lease and the admission may have changed meanwhile.
  join.allows_redirect = false;
  if (const Status status = Join(join); !status) CloseWithError(status.GetError());
}

Status ClientConnection::StartSession(const JoinMessage& join) {
  const EdgeContext& context = host_.context;
  standby_group_ = SelectStandbyGroup(context.membership, admission_.call_id,
                                      host_.get_call(admission_.call_id).CountMembers());
  resumed_time_limit_ = std::max(admission_.composite_time_limit,
                                 CaptureTime(context.scheduler.GetWallTime().time_since_epoch()));

  EdgeCall& call = host_.get_call(admission_.call_id);
  if (const std::optional<DepartureReason> reason = call.FindEviction(admission_.participant)) {
    Evict(*reason);
    return kOk;
  }
  auto session = std::make_unique<ParticipantSession>(
      context, call, admission_.participant,
      [this](std::string message) { web_socket_->SendMessage(std::move(message)); },
      [this](const Error& error) { CloseWithError(error); }, std::bind_front(&ClientConnection::Evict, this));
  const Result<std::string> answer_sdp = session->AcceptOffer(join, host_.transport);
  if (!answer_sdp) return answer_sdp.GetError();

  const ResumeInfo resume = CreateResumeInfo(admission_, standby_group_, host_.token_key, context);
  standbys_ = resume.standbys;
  token_time_ = context.scheduler.GetNow();
  token_key_version_ = host_.token_key.GetVersion();
  const std::vector<IceServer> ice_servers = CreateIceServers(
      host_.turn, std::to_string(ToInteger(admission_.participant.id)), context.scheduler.GetWallTime());
  web_socket_->SendMessage(
      FormatJoined(admission_.participant, admission_.can_record, *answer_sdp, resume, ice_servers));
  if (!session->IsHandoverPending()) join_timer_.Stop();
  session_ = std::move(session);
  session_->GetEgress().ObserveCompositeTime(std::bind_front(&ClientConnection::HandleCompositeTime, this));
  if (join.resume) {
    AdvancePositions(join.resume->positions);
    // Until `positions` or `commit` shows that the client has left its previous connection.
    session_->GetEgress().SetMinReplayTime(Timestamp::max());
  }
  session_->StartReceiving(join);
  context.counters.Increment(join.resume ? "edge_resumes" : "edge_joins");
  spdlog::debug("participant joined call_id={} participant_id={} generation={}", admission_.call_id,
                ToInteger(admission_.participant.id), admission_.participant.generation);
  return kOk;
}

void ClientConnection::SetRecording(const RecordingMessage& request) {
  if (admission_.can_record) return session_->SetRecording(request);
  web_socket_->SendMessage(FormatResponse(
      request.request_id,
      Error{ErrorCode::kPermissionDenied, R"(the join token lacks the claim "can_record": true)"}));
}

void ClientConnection::AdvancePositions(const SourcePositions& positions) {
  session_->GetEgress().AdvancePositions(LimitPositions(positions, resumed_time_limit_));
}

void ClientConnection::HandleCompositeTime(CaptureTime capture_time) {
  if (!RaiseCompositeTimeLimit(admission_, capture_time)) return;
  web_socket_->SendMessage(
      FormatResumeToken(CreateResumeInfo(admission_, standby_group_, host_.token_key, host_.context)));
}

void ClientConnection::CloseWithError(const Error& error) {
  if (close_timer_.IsRunning()) return;
  web_socket_->SendMessage(FormatError(error));
  Close();
}

void ClientConnection::Evict(DepartureReason reason) {
  web_socket_->SendMessage(FormatEviction(reason));
  Close();
}

void ClientConnection::Close() { close_timer_.StartNoLaterThan(host_.context.scheduler.GetNow()); }

}  // namespace ronde
