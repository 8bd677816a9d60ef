// The methods of ClientConnection that follow a move to another call. The client keeps its WebSocket and its
// media connection, so WHIP and WHEP clients move too.

#include "call/edge/client_connection.h"

namespace ronde {
namespace {

// Outlasts the failover of the destination's controller.
constexpr TimeDelta kMoveNoticeDelay = 3s;

}  // namespace

void ClientConnection::FollowMove(const Forwarding& forwarding, bool has_media,
                                  std::function<void(const Result<JoinOutcome>&)> on_finished) {
  const auto create_session = [has_media](const Admission& admission) {
    return NewSession{admission.participant,
                      has_media,
                      {std::max(admission.join_token_expiry_time, admission.token_expiry_time)}};
  };
  const auto finish = [this, on_finished = std::move(on_finished)](Admission admission,
                                                                   const Result<JoinOutcome>& outcome) {
    if (outcome && !outcome->eviction) admission_ = std::move(admission);
    on_finished(outcome);
  };
  move_follower_ = std::make_unique<MoveFollower>(
      host_.context, admission_, forwarding, MoveFollower::Callbacks{host_.get_call, create_session, finish});
}

// Until the destination has committed the join, the evicted session keeps the client's view and sources.
void ClientConnection::MoveSession() {
  if (IsClosing()) return;
  if (session_->IsHandoverPending()) return Evict(DepartureReason::kMoved);
  bool has_media = false;
  session_->VisitSources([&](int, SourceKind, bool is_enabled, VideoIngress*) { has_media |= is_enabled; });
  move_notice_timer_.StartAfter(kMoveNoticeDelay);
  FollowMove(*session_->GetForwarding(), has_media, [this](const Result<JoinOutcome>& outcome) {
    if (!move_notice_timer_.IsRunning() && outcome && !outcome->eviction)
      observer_->HandleInterruption(false);
    move_notice_timer_.Stop();
    if (!outcome) return CloseWithError(outcome.GetError());
    outcome->eviction ? Evict(*outcome->eviction) : EnterDestination();
  });
}

void ClientConnection::EnterDestination() {
  JoinRequest join{.view = session_->GetEgress().GetView()};
  std::vector<int> track_indexes;
  session_->VisitSources([&](int track_index, SourceKind kind, bool is_enabled, const VideoIngress* ingress) {
    track_indexes.push_back(track_index);
    SourceDeclaration& source = join.sources.emplace_back(SourceDeclaration{kind, {}, is_enabled});
    if (ingress == nullptr) return;
    source.formats = ingress->ListDeclaredFormats();
    source.is_measured = ingress->IsMeasuringFormats();
  });
  const std::vector<ReceiveSlot::StreamState> streams = session_->GetEgress().ListStreamStates();

  // The media connection's callbacks hold the session's address.
  std::unique_ptr<ParticipantSession> session = std::move(session_);
  std::destroy_at(session.get());
  std::construct_at(session.get(), host_.context, host_.get_call(admission_.call_id), admission_.participant,
                    *observer_, CreateSessionCallbacks());
  // The participant's ID is new, so no other connection has it.
  RONDE_CHECK(EnterCall(std::move(session), join, track_indexes));
  RegisterLoad(ClientPriority::kResume, join);
  offer_time_.reset();

  observer_->HandleMove(admission_);
  SendResumeInfo(CreateResumeInfo());
  VideoEgress& egress = session_->GetEgress();
  egress.ContinueStreams(streams);
  const bool is_connected = media_connection_->IsConnected();
  if (is_connected) session_->HandleConnected();
  session_->VisitSources([&](int, SourceKind kind, bool, VideoIngress* ingress) {
    if (ingress == nullptr) return;
    observer_->HandleActiveLayers(kind, std::vector(ingress->GetSource().layers.size(), true));
    if (is_connected) ingress->ScheduleFirstKeyframeRequest({});
  });
  session_->Start();
  egress.SetView(std::move(join.view));
}

}  // namespace ronde
