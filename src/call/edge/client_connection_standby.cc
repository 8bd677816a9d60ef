// The methods of ClientConnection for both ends of a switch: the standby, and the node that the client
// leaves.

#include "call/edge/client_connection.h"

namespace ronde {
namespace {

// A smaller change of the downlink's rate is not worth a message.
constexpr double kMinAnnouncedRateRatio = 1.1;
// A client that is still here after this long has ignored `reconnect`, or has found no other node.
constexpr TimeDelta kReconnectTimeout = 2s;
constexpr TimeDelta kHandoverTimeout = 6s;

}  // namespace

Status ClientConnection::StartStandby(JoinRequest join, PreparedOffer offer) {
  EdgeCall& call = host_.get_call(admission_.call_id);
  std::string answer_sdp = std::move(offer.offer.answer_sdp);
  offer.offer.session.is_standby = true;
  std::unique_ptr<ParticipantSession> session = CreateSession(join, std::move(offer.offer), call);
  join.sdp = std::string();
  join.sdp.shrink_to_fit();
  standby_ =
      std::make_unique<Standby>(Standby{std::move(join), std::move(offer.track_indexes), std::move(session)});
  join_timer_.Stop();
  SendJoined(std::move(answer_sdp));
  // The error can cross the client's `switch`, and `conflict` would end its call. A resume follows a move, or
  // is refused with the cause.
  standby_->registration = call.AddStandby(admission_.participant, [this] {
    CloseWithError(
        {ErrorCode::kUnavailable, "the standby's participant is not in the call, or has a later connection"});
  });
  host_.context.counters.Increment("edge_standbys");
  return kOk;
}

Status ClientConnection::CheckStandby() const {
  const Membership& membership = host_.context.membership;
  if (membership.IsUnschedulable(membership.GetSelf().identity.id))
    return Error{ErrorCode::kUnavailable, "this node is draining or cannot reach etcd: try another node"};
  return CheckRecentLease(membership, host_.context.scheduler.GetNow());
}

Status ClientConnection::ActivateStandby(const SwitchRequest& request) {
  if (Status status = CheckStandby(); !status) return status;
  const EdgeContext& context = host_.context;
  JoinRequest& join = standby_->join;
  for (SourceDeclaration& source : join.sources) {
    if (const auto entry = request.enabled_sources.find(source.kind); entry != request.enabled_sources.end())
      source.is_enabled = entry->second;
  }
  // The latest token has the expiry and the composite's time limit that the previous node has extended.
  join.resume->token = request.resume_token;
  join.resume->is_handover = request.is_handover;
  const Result<Admission> admission = AdmitClient(join, host_.token_key, context);
  if (!admission) return admission.GetError();
  if (admission->call_id != admission_.call_id || admission->participant.id != admission_.participant.id)
    return Error{ErrorCode::kInvalidArgument, "resume_token belongs to another participant than the standby"};
  admission_ = *admission;

  if (Status status = EnterCall(std::move(standby_->session), join, standby_->track_indexes); !status) {
    media_connection_.reset();
    return status;
  }
  RegisterLoad(ClientPriority::kResume, join);
  standby_.reset();
  VideoEgress& egress = session_->GetEgress();
  session_->ContinueAfterSwitch(request.state);
  if (request.is_handover) {
    join_timer_.StartAfter(kJoinTimeout);
    egress.SetMinReplayTime(Timestamp::max());
  } else {
    // The client has seen no frame that was published after this, so the cache can serve later keyframes.
    const Timestamp end_time = context.scheduler.GetNow() - request.silence;
    egress.HandlePreviousConnectionEnd(end_time);
    egress.SetMinReplayTime(end_time);
  }
  RecordStandbyLoss();
  AdvancePositions(request.positions);
  RenewTokenExpiry();
  SendResumeInfo(CreateResumeInfo());
  if (media_connection_->IsConnected()) session_->HandleConnected();
  session_->Start();
  egress.SetView(request.view);
  context.counters.Increment("edge_resumes");
  context.counters.Increment("edge_switches");
  return kOk;
}

bool ClientConnection::CloseExcessStandby() {
  if (!standby_ || IsClosing() || host_.overload.AcceptsStandbys(admission_.call_id)) return false;
  CloseWithError({ErrorCode::kUnavailable, "this node is too slow for the standby connection"});
  return true;
}

bool ClientConnection::CanRelocate() const {
  return session_ && has_signalling_connection_ && !IsClosing() && !IsHandoverPending() && !move_follower_ &&
         !IsRelocating() && admission_.MayRelocate(host_.context.scheduler.GetWallTime());
}

void ClientConnection::Relocate(const NodeRecord& target, bool is_urgent) {
  is_moving_ = true;
  relocation_timer_.StartAfter(is_urgent ? kReconnectTimeout : kHandoverTimeout);
  admission_.RecordRelocation(host_.context.scheduler.GetWallTime());
  if (!is_urgent) {
    RefreshResumeToken();
    return OfferHandover(target, "node_overloaded");
  }
  ResumeInfo resume = CreateResumeInfo();
  const std::string url = GetSignallingUrl(target);
  // A client would switch to its standby connection if that node were still listed.
  if (!standbys_.empty()) std::erase(resume.standbys, standbys_.front());
  std::erase(resume.standbys, url);
  resume.standbys.insert(resume.standbys.begin(), url);
  SendResumeInfo(resume);
  AdviseReconnect("node_overloaded");
}

void ClientConnection::MarkAsReady() {
  is_ready_ = true;
  // The order for the others has gone out.
  offer_time_ ? host_.on_offer_changed() : OrderSwitch();
}

void ClientConnection::OrderSwitch() {
  offer_time_.reset();
  if (is_ready_) observer_->HandleSwitchOrder(!session_->GetEgress().IsLinkSlow());
}

void ClientConnection::RecordStandbyLoss() {
  if (!uses_standby_ || IsHandoverPending()) return;
  standby_pacing_ = host_.standby_pacer.AddClient([this](bool is_deferred) {
    if (std::exchange(is_standby_deferred_, is_deferred) != is_deferred && !IsClosing()) SendSwitchState();
  });
}

void ClientConnection::RefreshSwitchState() {
  if (!session_ || !uses_standby_) return;
  const std::optional<DataRate> rate = session_->GetEgress().FindMeasuredRate();
  const bool has_new_rate =
      rate && (!announced_downlink_rate_ || *rate > *announced_downlink_rate_ * kMinAnnouncedRateRatio ||
               *announced_downlink_rate_ > *rate * kMinAnnouncedRateRatio);
  if (has_new_rate || has_announced_overload_ != (host_.overload.GetSheddingDepth() > 0)) SendSwitchState();
}

void ClientConnection::SendSwitchState() {
  if (!uses_standby_) return;
  SwitchState state = session_->GetSwitchState();
  state.is_overloaded = has_announced_overload_ = host_.overload.GetSheddingDepth() > 0;
  state.defers_standby = is_standby_deferred_;
  announced_downlink_rate_ = state.downlink_rate;
  observer_->HandleSwitchState(state);
}

}  // namespace ronde
