#include "gateway/sip/room_session.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/sip/room_responses.h"
#include "rtc/sip/room_headers.h"

namespace ronde {
namespace {

constexpr uint32_t kSequenceNumbersPerTerm = 1'000'000;
constexpr TimeDelta kMaintenanceInterval = 1s;
constexpr TimeDelta kAdmissionTimeout = 5s;
// After this long without a packet or a refresh, a re-INVITE tests whether the room still exists.
constexpr TimeDelta kSilenceTimeout = 30s;
// After a 491 or 500, the next attempt waits for up to twice this time. RFC 3261, section 14.1 allows the
// callee 0 to 2 s.
constexpr TimeDelta kReinviteRetryDelay = 200ms;
// Outlasts a transaction that the room has open with the failed node, during which it answers 491.
constexpr TimeDelta kTakeoverTimeout = kSipTransactionTimeout + 8s;

}  // namespace

RoomSession::RoomSession(const RoomContext& context, RoomRecord record, std::function<void()> on_ended)
    : context_(context),
      record_(std::move(record)),
      start_time_(context.scheduler.GetNow()),
      refresh_time_(start_time_),
      eviction_timer_(context.scheduler, [this] { Evict(); }),
      admission_timer_(context.scheduler, [this] { ReportAdmission(); }),
      reinvite_timer_(context.scheduler, [this] { SendReinvite(); }),
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }),
      end_timer_(context.scheduler, std::move(on_ended)),
      replicator_(context, record_, [this] { ReportAdmission(); }),
      media_(context, record_,
             {.on_decision = std::bind_front(&RoomSession::HandleDecision, this),
              .send_fast_update = [this] { SendFastUpdate(); },
              .on_timeline_change = [this] { ReplicateRecord(); },
              // If a standby has taken over, this incarnation ends before the BYE is due.
              .on_superseded =
                  [this] {
                    if (!std::exchange(is_superseded_, true))
                      maintenance_timer_.StartPeriodic(kMaintenanceInterval);
                  },
              .on_evicted =
                  [this](DepartureReason reason) {
                    eviction_ = MakeEvictionError(reason);
                    eviction_timer_.StartAfter({});
                  }}) {
  record_.dialog.local_sequence_number = record_.term * kSequenceNumbersPerTerm;
  record_.origin.version = uint64_t{record_.term} * kSequenceNumbersPerTerm;
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

void RoomSession::AcceptInvite(const SipMessage& invite, const SipPeer& peer) {
  pending_invite_ = {invite, peer};
  if (const Status status = media_.Initialize(); !status)
    return RefuseInvite(CreateRefusal(invite, status.GetError(), GetLocalTag()));
  context_.endpoint.SendResponse(CreateSipResponse(invite, 100), peer);
  SipMessage unsent_response;
  record_.session_timer = AcceptSessionTimer(invite, unsent_response);
  ReplicateRecord();
  ReportAdmission();
}

void RoomSession::TakeOver() {
  context_.counters.Increment("sip_takeovers");
  spdlog::info("taking over room call_id={} participant_id={} term={}", record_.admission.call_id,
               ToInteger(record_.GetId()), record_.term);
  if (const Status status = media_.Initialize(); !status) return HangUp(status.GetError().message);
  ReplicateRecord();
  SendReinvite();
}

void RoomSession::RequestCameraKeyframe() {
  if (is_established_ && !HasEnded()) media_.RequestCameraKeyframe();
}

void RoomSession::HandleDecision(const std::optional<DeliveryDecision>& decision) {
  decision_ = decision;
  admission_timer_.StartAfter({});
}

std::string RoomSession::FormatVideoStatus() const {
  return fmt::format("{} {}", GetName(decision_->mode), GetName(decision_->reason));
}

void RoomSession::ReportAdmission() {
  if (HasEnded() || eviction_ || !context_.membership.HasLease()) return;
  const bool has_video_status = decision_ && decision_->mode != DeliveryMode::kPending;
  if (!pending_invite_) {
    if (!is_established_ || !has_video_status ||
        std::exchange(record_.reported_video_status, FormatVideoStatus()) == FormatVideoStatus())
      return;
    SipMessage info = record_.dialog.CreateRequest("INFO");
    info.AddHeader(kVideoStatusHeader, record_.reported_video_status);
    SendInfo(std::move(info));
    return ReplicateRecord();
  }
  if (media_.IsReceivingVideo() && !has_video_status) return;
  // With another camera in the call, the room is forwarded the speaker until a slot frees.
  // While the control plane is unavailable, no node could do better, so the room gets audio until it returns.
  if (has_video_status && decision_->mode == DeliveryMode::kRefuse && !decision_->needs_h264_cameras &&
      decision_->reason == DeliveryReason::kEncoderBudgetExhausted) {
    SipMessage response = CreateRefusal(
        pending_invite_->request,
        {ErrorCode::kResourceExhausted, "no encoder slot is free for the call's composite"}, GetLocalTag());
    response.AddHeader(kVideoStatusHeader, FormatVideoStatus());
    return RefuseInvite(std::move(response));
  }
  if (!replicator_.IsReplicated()) return;
  const PendingInvite invite = *std::exchange(pending_invite_, std::nullopt);
  SipMessage response = CreateAcceptance(invite.request);
  if (has_video_status)
    response.AddHeader(kVideoStatusHeader, record_.reported_video_status = FormatVideoStatus());
  context_.endpoint.SendResponse(response, invite.peer);
  ReplicateRecord();
  context_.counters.Increment("sip_calls_answered");
}

void RoomSession::RefuseInvite(SipMessage response) {
  context_.endpoint.SendResponse(response, std::exchange(pending_invite_, std::nullopt)->peer);
  context_.counters.Increment("sip_calls_refused");
  EndSession(fmt::format("refused with status={} {}", response.status, response.FindHeader("Warning")));
}

void RoomSession::HandleCancel(const SipMessage& cancel, const SipPeer& peer) {
  context_.endpoint.SendStatelessResponse(CreateSipResponse(cancel, 200, GetLocalTag()), peer);
  if (pending_invite_ && pending_invite_->request.branch == cancel.branch)
    RefuseInvite(CreateSipResponse(pending_invite_->request, 487, GetLocalTag()));
}

void RoomSession::HandleRequest(const SipMessage& request, const SipPeer& peer) {
  if (HasEnded() || pending_invite_) return;
  if (request.method == "ACK") return HandleAck(request);
  if (request.sequence_number < record_.dialog.remote_sequence_number)
    return context_.endpoint.SendResponse(CreateRefusal(request, 500, "CSeq is out of order"), peer);
  record_.dialog.remote_sequence_number = request.sequence_number;
  SipMessage response = CreateSipResponse(request, 200);
  if (request.method == "BYE") {
    EndSession("the room hung up");
  } else if (!context_.membership.HasLease()) {
    response = CreateRefusal(request, 500, "this node is cut off from the cluster");
  } else if (request.method == "INVITE" || request.method == "UPDATE") {
    response = HandleSessionRequest(request, peer);
  } else if (request.method == "INFO") {
    response = HandleInfo(request);
  } else if (request.method != "OPTIONS") {
    response = CreateRefusal(request, 405, "the method is not supported");
  }
  context_.endpoint.SendResponse(response, peer);
}

SipMessage RoomSession::HandleSessionRequest(const SipMessage& request, const SipPeer& peer) {
  if (std::optional<SipMessage> refusal = CheckSessionRequest(request)) return *std::move(refusal);
  const bool has_open_offer = is_reinvite_pending_ || (pending_ack_ && pending_ack_->has_answer);
  if (has_open_offer && (request.method == "INVITE" || request.HasSdp()))
    return CreateRefusal(request, 491, "an offer of this side is pending");
  if (request.HasSdp()) {
    if (const Status status = media_.ApplyDescription(request.body, RoomMedia::Role::kOffer); !status)
      return CreateRefusal(request, status.GetError());
  }
  record_.dialog.RefreshTarget(request, peer);
  SipMessage response = CreateAcceptance(request);
  ReplicateRecord();
  return response;
}

// An INVITE without an offer gets one, and has the answer in its ACK.
SipMessage RoomSession::CreateAcceptance(const SipMessage& request) {
  SipMessage response = CreateSipResponse(request, 200, GetLocalTag());
  AddSessionHeaders(response);
  record_.session_timer = AcceptSessionTimer(request, response);
  refresh_time_ = context_.scheduler.GetNow();
  if (request.method == "INVITE") pending_ack_ = {request.sequence_number, !request.HasSdp()};
  if (request.method == "INVITE" || request.HasSdp())
    response.SetBody(kSdpContentType, media_.CreateDescription(request.HasSdp() ? RoomMedia::Role::kAnswer
                                                                                : RoomMedia::Role::kOffer));
  return response;
}

void RoomSession::AddSessionHeaders(SipMessage& message) const {
  const NodeIdentity& self = context_.membership.GetSelf().identity;
  message.contact = context_.endpoint.GetTransport().CreateContact(record_.dialog.next_hop.protocol,
                                                                   FormatContactUser(self.incarnation));
  AddCapabilityHeaders(message);
  message.AddHeader(kParticipantIdHeader, fmt::to_string(ToInteger(record_.GetId())));
  message.AddHeader(kNodeIdHeader, fmt::to_string(ToInteger(self.id)));
}

SipMessage RoomSession::HandleInfo(const SipMessage& request) {
  if (request.content_type == kMediaControlContentType) {
    if (request.body.find("picture_fast_update") != std::string::npos) media_.HandleKeyframeRequest();
  } else if (!request.body.empty()) {
    return CreateRefusal(request, 415, "the body must be application/media_control+xml");
  }
  return CreateSipResponse(request, 200);
}

void RoomSession::HandleAck(const SipMessage& ack) {
  if (!pending_ack_ || pending_ack_->sequence_number != ack.sequence_number) return;
  if (std::exchange(pending_ack_, std::nullopt)->has_answer) {
    if (const Status status = media_.ApplyDescription(ack.body, RoomMedia::Role::kAnswer); !status)
      return HangUp(status.GetError().message);
    ReplicateRecord();
  }
  is_established_ = true;
  media_.Start();
  ReportAdmission();
}

void RoomSession::SendReinvite() {
  if (HasEnded() || is_reinvite_pending_) return;
  if (pending_ack_ || !context_.membership.HasLease()) return reinvite_timer_.StartAfter(kReinviteRetryDelay);
  SipMessage invite = record_.dialog.CreateRequest("INVITE");
  AddSessionHeaders(invite);
  // Only changes are reported, and the room may have another status: after an unanswered INFO, or one that
  // the previous owner did not replicate.
  if (!record_.reported_video_status.empty())
    invite.AddHeader(kVideoStatusHeader, record_.reported_video_status);
  if (const SessionTimer& timer = record_.session_timer; timer.interval != TimeDelta())
    invite.session_expires = {static_cast<uint32_t>(timer.interval / 1s),
                              timer.is_local_refresher ? "uac" : "uas"};
  invite.SetBody(kSdpContentType, media_.CreateDescription(RoomMedia::Role::kOffer));
  is_reinvite_pending_ = true;
  context_.endpoint.SendRequest(std::move(invite), record_.dialog.next_hop,
                                guard_.Bind(std::bind_front(&RoomSession::HandleReinviteResponse, this)));
}

void RoomSession::HandleReinviteResponse(const SipMessage& response) {
  is_reinvite_pending_ = false;
  if (response.status == 491 || response.status == 500)
    return reinvite_timer_.StartAfter(
        kReinviteRetryDelay + TimeDelta(context_.scheduler.GenerateRandom() % kReinviteRetryDelay.count()));
  if (response.status == 481) return EndSession("the room no longer knows the dialog");
  // Any other response shows that the room exists, and leaves an established session as it was.
  if (response.status == 408 || (!response.IsSuccess() && !is_established_))
    return HangUp(fmt::format("the re-INVITE failed with status={}", response.status));
  refresh_time_ = context_.scheduler.GetNow();
  if (!response.IsSuccess()) return;
  if (const Status status = media_.ApplyDescription(response.body, RoomMedia::Role::kAnswer); !status)
    return HangUp(status.GetError().message);
  if (response.contact) record_.dialog.remote_target = *response.contact;
  if (const std::optional<SessionExpires>& expires = response.session_expires) {
    record_.session_timer = {std::max(expires->seconds, kMinSessionSeconds) * 1s,
                             expires->refresher != "uas"};
  } else {
    record_.session_timer.is_local_refresher = true;  // RFC 4028, section 7.2.
  }
  is_established_ = true;
  media_.Start();
  ReplicateRecord();
  ReportAdmission();
}

void RoomSession::SendInfo(SipMessage request) {
  context_.endpoint.SendRequest(std::move(request), record_.dialog.next_hop,
                                guard_.Bind([this](const SipMessage& response) {
                                  if (response.status == 408) SendReinvite();
                                }));
}

void RoomSession::SendFastUpdate() {
  if (HasEnded() || !context_.membership.HasLease()) return;
  SipMessage info = record_.dialog.CreateRequest("INFO");
  info.SetBody(kMediaControlContentType, std::string(kFastUpdateBody));
  SendInfo(std::move(info));
}

void RoomSession::ReplicateRecord() {
  if (HasEnded()) return;
  media_.UpdateRecord();
  replicator_.ReplicateRecord();
  if (!pending_invite_) replicator_.ArchiveRecord();
}

// Unlike other causes, this does not wait for the lease: a standby would end the dialog too.
void RoomSession::Evict() {
  if (HasEnded()) return;
  if (pending_invite_)
    return RefuseInvite(CreateRefusal(pending_invite_->request, *eviction_, GetLocalTag()));
  SendBye(eviction_->message);
  EndSession(eviction_->message);
}

void RoomSession::RunMaintenance() {
  const Timestamp now = context_.scheduler.GetNow();
  if (pending_invite_ && (now - start_time_ >= kAdmissionTimeout || is_superseded_))
    return RefuseInvite(CreateRefusal(pending_invite_->request, 503,
                                      "the composite or the standbys were not ready in time", GetLocalTag()));
  if (!context_.membership.HasLease()) return;
  ReplicateRecord();
  ReportAdmission();
  if (pending_invite_) return;

  const auto& [interval, is_local_refresher] = record_.session_timer;
  const TimeDelta session_age = now - refresh_time_;
  const bool has_timer = interval != TimeDelta();
  if (is_superseded_) return HangUp("a newer connection of this identity has joined the call");
  if (pending_ack_ && session_age >= kSipTransactionTimeout) return HangUp("no ACK arrived");
  if (!is_established_ && now - start_time_ >= kTakeoverTimeout)
    return HangUp("the room did not accept the takeover");
  // RFC 4028, section 10.
  if (has_timer &&
      session_age >=
          interval - (is_local_refresher ? 0s : std::min<TimeDelta>(interval / 3, kSipTransactionTimeout)))
    return HangUp("the session timer expired");
  const bool is_silent = now - std::max(refresh_time_, media_.GetLastReceiveTime()) >= kSilenceTimeout;
  if (is_silent || (has_timer && is_local_refresher && session_age >= interval / 2)) SendReinvite();
}

void RoomSession::HangUp(std::string_view cause) {
  // A standby may own the call by now. If none does, the next maintenance or silence timeout ends it.
  if (HasEnded() || (!context_.membership.HasLease() && is_established_)) return;
  if (context_.membership.HasLease()) SendBye(cause);
  EndSession(cause);
}

void RoomSession::SendBye(std::string_view cause) {
  SipMessage bye = record_.dialog.CreateRequest("BYE");
  bye.AddHeader("Reason", fmt::format("SIP;text={:?}", cause));
  context_.endpoint.SendRequest(std::move(bye), record_.dialog.next_hop, [](const SipMessage&) {});
}

void RoomSession::EndSession(std::string_view cause) {
  spdlog::info("room ended call_id={} participant_id={} cause={:?}", record_.admission.call_id,
               ToInteger(record_.GetId()), cause);
  replicator_.ReleaseRecord();
  guard_.CancelCallbacks();
  maintenance_timer_.Stop();
  end_timer_.StartAfter({});
}

}  // namespace ronde
