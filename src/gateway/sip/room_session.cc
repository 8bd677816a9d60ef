#include "gateway/sip/room_session.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "call/protocol/control_plane_error.h"
#include "gateway/sip/port_releaser.h"
#include "gateway/sip/room_responses.h"
#include "rtc/sdp/sdp_document.h"
#include "rtc/sip/room_headers.h"
#include "rtc/sip/sip_credentials.h"

namespace ronde {
namespace {

constexpr TimeDelta kPortPollInterval = 4ms;
constexpr TimeDelta kMaintenanceInterval = 1s;
constexpr TimeDelta kAdmissionTimeout = 5s;
// From an INVITE or a PIN entry. Covers the election of an etcd leader, and the failover of a controller.
constexpr TimeDelta kCommitTimeout = 1800ms;
// For a join that had to wait for its composite.
constexpr TimeDelta kMinCommitTimeout = 1s;
// After this long without a packet or a refresh, a re-INVITE tests whether the room still exists.
constexpr TimeDelta kSilenceTimeout = 30s;
// A room that sends no media still sends RTCP every 5 s, on average (RFC 3550, section 6.2).
constexpr TimeDelta kPresenceTimeout = 8s;
constexpr TimeDelta kTakeoverPresenceTimeout = 3s;
// A muted or held phone may send nothing. An OPTIONS request after this long, with two retransmissions, fits
// into kPresenceTimeout.
constexpr TimeDelta kProbeInterval = 5s;
// Firewalls and NATs forget an idle UDP flow, some after 30 s, and then admit neither a re-INVITE nor a BYE.
// They and this node also close an idle TCP connection, which only the room may be able to open again.
constexpr TimeDelta kKeepAliveInterval = 25s;
// After a 491 or 500, RFC 3261, section 14.1 allows the callee 0 to 2 s.
constexpr BackoffPolicy kReinviteBackoff{.initial_delay = 300ms, .max_delay = 1s};
// After a 491, the caller waits this much longer, so that the two sides do not collide again.
constexpr TimeDelta kCallerGlareDelay = 2100ms;
constexpr BackoffPolicy kRefreshBackoff{.initial_delay = 1s, .max_delay = 5min};
constexpr BackoffPolicy kStatusBackoff{.initial_delay = 1s, .max_delay = 30s};
// An SBC may refuse a new address until it has noticed that the previous one is gone.
constexpr TimeDelta kRefusedTakeoverTimeout = 10s;
// Covers three retransmissions of the request.
constexpr TimeDelta kRelayTimeout = 4s;
// Covers two retransmissions of the direct request, and ends while the drained node still relays.
constexpr TimeDelta kDirectPathTimeout = 2s;
// Outlasts a transaction that the room has open with the failed node, during which it answers 491.
constexpr TimeDelta kTakeoverTimeout = kSipTransactionTimeout + 8s;

// False for the statuses with which a proxy or the endpoint reports that the room or the dialog is gone.
bool IsAnswerOfRoom(const SipMessage& response) {
  constexpr std::array kRefusalStatuses = {400, 401, 403, 405, 406, 415, 486, 488, 491, 501, 603};
  return response.IsSuccess() || std::ranges::count(kRefusalStatuses, response.status) > 0;
}

// After this long without a refresh, the side that does not refresh ends the call (RFC 4028, section 10).
TimeDelta GetRefreshTimeout(TimeDelta interval) {
  return interval - std::min<TimeDelta>(interval / 3, kSipTransactionTimeout);
}

bool IsRefusalOfOffer(int status) { return status == 400 || status == 488 || status == 606; }

bool IsDeliveryFailure(int status) {
  return std::ranges::count(std::array{404, 410, 477, 480, 500, 502, 503, 504}, status) > 0;
}

// "Signal=5" among other lines, or only the key (RFC 6086, section 2). Some phones send 10 for * and 11 for
// #.
std::optional<char> ReadDtmfKey(const SipMessage& info) {
  std::string_view key = info.content_type == "application/dtmf" ? SplitSdpPair(info.body, "\r\n").first : "";
  for (const std::string_view line : SplitSdpFields(info.body, "\r\n")) {
    const auto [name, value] = SplitSdpPair(line, "=");
    if (info.content_type == "application/dtmf-relay" && EqualsIgnoringCase(name, "Signal")) key = value;
  }
  if (key == "10" || key == "11") return key == "10" ? '*' : '#';
  return key.size() == 1 ? std::optional(key.front()) : std::nullopt;
}

}  // namespace

RoomSession::RoomSession(const RoomContext& context, RoomRecord record, std::function<void()> on_ended)
    : context_(context),
      record_(std::move(record)),
      start_time_(context.scheduler.GetNow()),
      reinvite_backoff_(kReinviteBackoff),
      status_backoff_(kStatusBackoff),
      refresh_time_(start_time_),
      session_timer_start_time_(start_time_),
      refresh_backoff_(kRefreshBackoff),
      eviction_timer_(context.scheduler, [this] { Evict(); }),
      port_timer_(context.scheduler, [this] { InitializeMedia(); }),
      admission_timer_(context.scheduler, [this] { ReportAdmission(); }),
      reinvite_timer_(context.scheduler, [this] { SendReinvite(); }),
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }),
      end_timer_(context.scheduler, std::move(on_ended)),
      replicator_(context, record_),
      media_(context, record_,
             {.on_decision = std::bind_front(&RoomSession::HandleDecision, this),
              .send_fast_update = [this] { SendFastUpdate(); },
              .on_record_change = [this] { ReplicateRecord(); },
              // If a standby has taken over, this incarnation ends before the BYE is due.
              .on_superseded =
                  [this] {
                    if (!std::exchange(is_superseded_, true))
                      maintenance_timer_.StartPeriodic(kMaintenanceInterval);
                  },
              .on_evicted =
                  [this](DepartureReason reason) {
                    if (reason == DepartureReason::kMoved) return FollowMove(media_.GetForwarding());
                    eviction_ = MakeEvictionError(reason);
                    eviction_timer_.StartAfter({});
                  },
              .on_recording_fault =
                  [this](std::optional<SaveFault> fault) { recording_fault_ = fault ? GetName(*fault) : ""; },
              .on_turn =
                  [this](WallTime turn_time) {
                    record_.admission.participant.turn_time = turn_time;
                    ReplicateRecord();
                  },

              .on_access = std::bind_front(&RoomSession::HandleAccess, this),
              .on_host_unmute = [this] { media_.HandleHostUnmute(); },
              .on_announcements = [this](const auto& prompts) { media_.SetAnnouncements(prompts); }},
             std::bind_front(&RoomSession::HandleKey, this)) {
  record_.dialog.local_sequence_number = record_.term * kSequenceNumbersPerTerm;
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

void RoomSession::AcceptInvite(const SipMessage& invite, const SipPeer& peer, JoinCredentials credentials,
                               std::optional<RoomEntry::Options> entry) {
  credentials_ = std::move(credentials);
  first_invite_ = {invite, peer};
  if (entry) {
    // Callers without a secret must not fill the quarantine, also through a crash.
    media_.GetConnection().ReleaseFuturePorts();
    media_.OpenEntry(*std::move(entry), std::bind_front(&RoomSession::FinishEntry, this));
  }
  context_.endpoint.SendResponse(CreateSipResponse(invite, 100), peer);
  context_.scheduler.ScheduleTask(start_time_ + kCommitTimeout, guard_.Bind([this] {
    if (state_ == State::kAdmitting) CheckAdmissionTimeout(context_.scheduler.GetNow());
  }));
  WaitForPorts(context_.port_pool.ReservePorts(media_.CountPortPairs()));
}

void RoomSession::WaitForPorts(RtpPortPool::Reservation ports) {
  port_reservation_ = std::move(ports);
  InitializeMedia();
}

void RoomSession::InitializeMedia() {
  if (state_ == State::kEnded) return;
  if (!context_.port_pool.IsReady(*port_reservation_)) return port_timer_.StartAfter(kPortPollInterval);
  port_reservation_.reset();
  if (state_ == State::kTakingOver) {
    if (const Status status = media_.Initialize(); !status) return HangUp(status.GetError().message);
    ReplicateRecord();
    return SendReinvite();
  }
  if (state_ == State::kDialling) return SendFirstInvite();
  if (state_ != State::kAdmitting) return;
  const SipMessage& invite = first_invite_->first;
  if (const Status status = media_.Initialize(); !status)
    return RefuseInvite(CreateRefusal(invite, status.GetError(), GetLocalTag()));
  SipMessage unsent_response;
  record_.session_timer = AcceptSessionTimer(invite, unsent_response);
  ReportAdmission();
}

void RoomSession::TakeOver(std::optional<NodeIdentity> relay_node, RtpPortPool::Reservation ports) {
  state_ = State::kTakingOver;
  relay_node_ = relay_node;
  // A proxy accepts a connection from any node.
  if (relay_node && !record_.relay_node_id &&
      (record_.dialog.next_hop.protocol == SipProtocol::kUdp || record_.dialog.routes.empty()))
    record_.relay_node_id = relay_node->id;
  if (record_.failed_owner) failed_owner_sdp_ = record_.local_sdp;
  context_.counters.Increment("sip_takeovers");
  spdlog::info("taking over room call_id={} participant_id={} term={}", record_.admission.call_id,
               ToInteger(record_.GetId()), record_.term);
  credentials_ = record_.credentials;
  if (!record_.forwarding) return WaitForPorts(std::move(ports));
  port_reservation_ = std::move(ports);
  FollowMove(*std::exchange(record_.forwarding, std::nullopt));
}

void RoomSession::HandleDecision(const std::optional<DeliveryDecision>& decision) {
  decision_ = decision && decision->mode != DeliveryMode::kPending ? decision : std::nullopt;
  admission_timer_.StartAfter({});
}

void RoomSession::HandleAccess(const ParticipantAccess& access) {
  access_ = access;
  media_.SetAccess(access);
  admission_timer_.StartAfter({});
}

bool RoomSession::UpdateVideoStatus() {
  if (!decision_) return false;
  const std::pair status(fmt::format("{} {}", GetName(decision_->mode), GetName(decision_->reason)),
                         decision_->option ? decision_->option->height : uint16_t{0});
  const bool has_changed = status != std::pair(record_.reported_video_status, record_.reported_video_height);
  std::tie(record_.reported_video_status, record_.reported_video_height) = status;
  return has_changed;
}

void RoomSession::AddVideoStatus(SipMessage& message) const {
  if (record_.reported_video_status.empty()) return;
  message.AddHeader(kVideoStatusHeader, record_.reported_video_status);
  message.AddHeader(kVideoHeightHeader, fmt::to_string(record_.reported_video_height));
}

void RoomSession::ReportAdmission() {
  if (eviction_ || !context_.membership.HasLease()) return;
  if (state_ == State::kAdmitting) return AnswerInvite();
  if (state_ != State::kEstablished || !UpdateVideoStatus()) return;
  SipMessage info = record_.dialog.CreateRequest("INFO");
  AddVideoStatus(info);
  SendInfo(std::move(info));
  ReplicateRecord();
}

void RoomSession::ReportRecordingFault() {
  if (state_ != State::kEstablished || eviction_ || !recording_fault_ ||
      std::exchange(record_.reported_recording_fault, *recording_fault_) == *recording_fault_)
    return;
  SipMessage info = record_.dialog.CreateRequest("INFO");
  AddRecordingFault(info);
  SendInfo(std::move(info));
}

void RoomSession::AddRecordingFault(SipMessage& message) const {
  const std::string& fault = record_.reported_recording_fault;
  message.AddHeader(kRecordingFaultHeader, fault.empty() ? "none" : fault);
}

void RoomSession::RepeatStatus(Timestamp now) {
  if (state_ != State::kEstablished || !status_repeat_time_ || now < *status_repeat_time_) return;
  status_repeat_time_.reset();
  SipMessage info = record_.dialog.CreateRequest("INFO");
  AddVideoStatus(info);
  AddRecordingFault(info);
  SendInfo(std::move(info));
}

void RoomSession::CommitJoin() {
  if (join_) return;
  media_.UpdateRecord();
  const Admission& admission = record_.admission;
  const TimeDelta elapsed_time = media_.IsAtEntry() ? 0s : context_.scheduler.GetNow() - start_time_;
  join_ = context_.edge.GetCall(admission.call_id)
              .CommitJoin({.participant = admission.participant,
                           .has_media = media_.IsSendingMedia(),
                           .credentials = credentials_,
                           .dialog = replicator_.CreateDialog(),
                           .cutoff_time = admission.cutoff_time},
                          std::max(kCommitTimeout - elapsed_time, kMinCommitTimeout),
                          std::bind_front(&RoomSession::HandleJoinOutcome, this));
}

void RoomSession::HandleJoinOutcome(const Result<JoinOutcome>& outcome) {
  if (outcome && (!outcome->eviction || outcome->forwarding)) {
    SendAnswerAck();
    record_.unsent_ack.reset();
  }
  if (outcome && outcome->forwarding) return FollowMove(*outcome->forwarding);
  if (!outcome || outcome->eviction) {
    eviction_ = outcome ? MakeEvictionError(*outcome->eviction) : outcome.GetError();
    return eviction_timer_.StartAfter({});
  }
  media_.EnterCall(*outcome);
  ReplicateRecord();
  ReportAdmission();
}

// A room whose composite is refused is answered too. It gets audio, and other cameras where it can decode
// them.
void RoomSession::AnswerInvite() {
  if (!media_.IsAtEntry() && !HasJoined()) {
    if (!media_.IsReceivingVideo() || decision_ || !access_.Allows(Permission::kSubscribe)) CommitJoin();
    return;
  }
  UpdateVideoStatus();
  const auto& [invite, peer] = *first_invite_;
  SipMessage response = CreateAcceptance(invite);
  AddVideoStatus(response);
  context_.endpoint.SendResponse(response, peer);
  first_invite_.reset();
  state_ = State::kAnswered;
  ReplicateRecord();
  context_.counters.Increment("sip_calls_answered");
}

void RoomSession::RefuseInvite(SipMessage response) {
  context_.endpoint.SendResponse(response, first_invite_->second);
  context_.counters.Increment("sip_calls_refused");
  ReleasePorts();
  EndSession(fmt::format("refused with status={} {}", response.status, response.FindHeader("Warning")));
}

void RoomSession::Establish() {
  if (state_ == State::kTakingOver)
    spdlog::info("room moved call_id={} participant_id={}", record_.admission.call_id,
                 ToInteger(record_.GetId()));
  if (const std::optional<NodeIdentity> owner = std::exchange(record_.failed_owner, std::nullopt))
    context_.port_releaser.ReleasePorts(*owner, std::exchange(failed_owner_sdp_, {}));
  state_ = State::kEstablished;
  relay_node_.reset();
  ProbeDirectPath();
  media_.Start();
  ReportAdmission();
}

void RoomSession::FinishEntry(const Result<PinGrant>& grant) {
  if (!grant) return HangUp(grant.GetError().message);
  if (state_ == State::kEnded) return;
  credentials_.pin_hashes = ComputePinHashes(media_.GetEnteredPin(), context_.token_key);
  credentials_.pin_expiry_time = grant->expiry_time;
  record_.admission.call_id = grant->call_id;
  ApplyRole(grant->role, record_.admission.participant);
  record_.admission.participant.join_time = context_.scheduler.GetWallTime();
  CommitJoinAfterPorts(media_.GetConnection().RetainPorts(), context_.scheduler.GetNow() + kCommitTimeout);
}

void RoomSession::CommitJoinAfterPorts(uint64_t change_number, Timestamp deadline) {
  const Timestamp now = context_.scheduler.GetNow();
  if (context_.port_pool.IsCommitted(change_number)) return CommitJoin();
  if (now >= deadline)
    return HandleJoinOutcome(MakeControlPlaneError("etcd has not committed the RTP ports"));
  context_.scheduler.ScheduleTask(now + kPortPollInterval,
                                  guard_.Bind([=, this] { CommitJoinAfterPorts(change_number, deadline); }));
}

void RoomSession::HandleCancel(const SipMessage& cancel, const SipPeer& peer) {
  context_.endpoint.SendStatelessResponse(CreateSipResponse(cancel, 200, GetLocalTag()), peer);
  if (state_ == State::kAdmitting && first_invite_->first.branch == cancel.branch)
    RefuseInvite(CreateSipResponse(first_invite_->first, 487, GetLocalTag()));
}

void RoomSession::HandleRequest(const SipMessage& request, const SipPeer& peer) {
  if (state_ == State::kAdmitting || state_ == State::kEnded) return;
  if (state_ == State::kDialling) return HandleEarlyRequest(request, peer);
  if (IsOwner()) record_.relay_node_id.reset();
  if (request.method == "ACK") return HandleAck(request);
  if (request.sequence_number < record_.dialog.remote_sequence_number)
    return context_.endpoint.SendResponse(CreateRefusal(request, 500, "CSeq is out of order"), peer);
  record_.dialog.remote_sequence_number = request.sequence_number;
  AdoptFirstFlow(peer);
  SipMessage response = CreateSipResponse(request, 200);
  if (request.method == "BYE") {
    SendAnswerAck();
    ReleasePorts();
    std::optional<TimeDelta> leave_age;
    if (request.arrival_time) leave_age = context_.scheduler.GetNow() - *request.arrival_time;
    EndSession("the room hung up", Departure::kLeft, leave_age);
  } else if (state_ == State::kHandingOver || port_reservation_) {
    response = CreateRefusal(request, 500, "the call is moving to another node");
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
    if (const Status status = media_.ApplyDescription(request.body, SdpRole::kOffer); !status)
      return CreateRefusal(request, status.GetError());
  }
  min_session_seconds_ = std::max(min_session_seconds_, request.min_session_seconds);
  record_.dialog.RefreshTarget(request, peer);
  media_.AddPeerAddresses(request.via_addresses);
  SipMessage response = CreateAcceptance(request);
  ReplicateRecord();
  return response;
}

// An INVITE without an offer gets one, and has the answer in its ACK.
SipMessage RoomSession::CreateAcceptance(const SipMessage& request) {
  SipMessage response = CreateSipResponse(request, 200, GetLocalTag());
  AddSessionHeaders(response);
  record_.session_timer = AcceptSessionTimer(request, response);
  RestartSessionTimer();
  if (request.method == "INVITE") pending_ack_ = {request.sequence_number, !request.HasSdp()};
  if (request.HasSdp()) {
    response.SetBody(kSdpContentType, media_.CreateAnswer());
    for (const std::string& warning : media_.GetWarnings()) response.AddWarning(warning);
  } else if (request.method == "INVITE") {
    response.SetBody(kSdpContentType, media_.CreateFullOffer());
  }
  return response;
}

void RoomSession::AddSessionHeaders(SipMessage& message) const {
  const NodeIdentity& self = context_.membership.GetSelf().identity;
  message.contact = context_.endpoint.GetTransport().CreateContact(
      record_.dialog.next_hop.protocol, FormatContactUser(self.incarnation), record_.dialog.is_secure);
  AddCapabilityHeaders(message);
  message.AddHeader(kParticipantIdHeader, fmt::to_string(ToInteger(record_.GetId())));
  message.AddHeader(kNodeIdHeader, fmt::to_string(ToInteger(self.id)));
}

SipMessage RoomSession::HandleInfo(const SipMessage& request) {
  if (request.content_type == kMediaControlContentType) {
    if (request.body.find("picture_fast_update") != std::string::npos) media_.HandleKeyframeRequest();
  } else if (const std::optional<char> key = ReadDtmfKey(request)) {
    media_.HandleKey(KeyReader::Path::kInfoRequest, *key);
  } else if (!request.body.empty()) {
    return CreateRefusal(
        request, 415, "the body must be application/media_control+xml, or a key as application/dtmf-relay");
  }
  return CreateSipResponse(request, 200);
}

void RoomSession::HandleAck(const SipMessage& ack) {
  if (!pending_ack_ || pending_ack_->sequence_number != ack.sequence_number) return;
  if (std::exchange(pending_ack_, std::nullopt)->has_answer) {
    if (const Status status = media_.ApplyDescription(ack.body, SdpRole::kAnswer); !status)
      return HangUp(status.GetError().message);
  }
  Establish();
  ReplicateRecord();
}

std::optional<NodeId> RoomSession::SelectRelayNode() const {
  if (relay_node_ && !context_.membership.IsRevoked(*relay_node_)) return relay_node_->id;
  const std::optional<NodeId>& node_id = record_.relay_node_id;
  const bool is_available = node_id && node_id != context_.membership.GetSelf().identity.id &&
                            context_.membership.FindNode(*node_id) != nullptr;
  return is_available ? node_id : std::nullopt;
}

// `on_response` may run after this object is destroyed.
void RoomSession::SendRequest(SipMessage request, std::function<void(const SipMessage&)> on_response) {
  // In a handover, an INVITE has the successor's ports.
  const bool ends_media =
      request.method == "BYE" || (request.method == "INVITE" && state_ == State::kHandingOver);
  if (ends_media) {
    on_response = [on_response = std::move(on_response),
                   release_ports = media_.GetConnection().CreatePortReleaser()](const SipMessage& response) {
      if (response.IsSuccess()) release_ports();
      on_response(response);
    };
  }
  const std::optional<NodeId> relay_node_id = SelectRelayNode();
  if (!relay_node_id) return SendDirectRequest(std::move(request), std::move(on_response));
  // The session ends before it can learn that the relay has failed.
  if (request.method == "BYE" && !relay_node_) SendDirectRequest(request, [](const SipMessage&) {});
  context_.messenger.Call(
      *relay_node_id,
      RelaySipRequest{request, record_.dialog.next_hop, std::nullopt, record_.AnswersChallenges()},
      kRelayTimeout,
      guard_.Bind([this, request, on_response = std::move(on_response)](const Result<SipMessage>& response) {
        if (response) {
          // The relay takes a sequence number for each challenge that it answers.
          record_.dialog.local_sequence_number =
              std::max(record_.dialog.local_sequence_number, response->sequence_number);
          return on_response(*response);
        }
        relay_node_.reset();
        // A room's TCP or TLS connection ends with the process that accepted it.
        if (record_.dialog.next_hop.protocol != SipProtocol::kUdp) record_.relay_node_id.reset();
        // The relay may still send an INVITE, so the next attempt is a new transaction.
        request.method == "INVITE" ? on_response(SipMessage{.status = 500})
                                   : SendDirectRequest(request, on_response);
        ProbeDirectPath();
      }));
}

void RoomSession::SendDirectRequest(SipMessage request, std::function<void(const SipMessage&)> on_response) {
  SendAuthorizedRequest(std::move(request),
                        [on_response = std::move(on_response), clear_relay = guard_.Bind([this] {
                          record_.relay_node_id.reset();
                        })](const SipMessage& response) mutable {
                          if (response.status != 408) clear_relay();
                          on_response(response);
                        });
}

void RoomSession::ProbeDirectPath() {
  if (!record_.relay_node_id || !IsOwner() || !context_.membership.HasLease() ||
      std::exchange(has_probed_direct_path_, true))
    return;
  const RelaySipRequest relay{record_.dialog.CreateRequest("OPTIONS"), record_.dialog.next_hop,
                              context_.network.listeners.address};
  SendDirectRequest(record_.dialog.CreateRequest("OPTIONS"), [](const SipMessage&) {});
  context_.scheduler.ScheduleTask(context_.scheduler.GetNow() + kDirectPathTimeout, guard_.Bind([this] {
    if (NeedsRefreshByRoom()) SendReinvite();
  }));
  if (record_.dialog.next_hop.protocol != SipProtocol::kUdp) return;
  // A firewall admits the retransmissions of that request once the room has sent this node a response.
  context_.scheduler.ScheduleTask(
      context_.scheduler.GetNow() + kSipRetransmissionInterval / 2, guard_.Bind([this, relay] {
        if (const std::optional<NodeId> node_id = SelectRelayNode())
          context_.messenger.Call(*node_id, relay, kRelayTimeout, [](const Result<SipMessage>&) {});
      }));
}

bool RoomSession::NeedsRefreshByRoom() const {
  return state_ == State::kEstablished && record_.relay_node_id && record_.supports_session_timer;
}

void RoomSession::SendReinvite() {
  if (!IsOwner() || is_reinvite_pending_) return;
  if (pending_ack_ || (dial_ && !HasJoined()) || !context_.membership.HasLease())
    return reinvite_timer_.StartAfter(kReinviteBackoff.initial_delay);
  // The dialling node may have failed between the commit of the join and the ACK.
  SendAnswerAck();
  SipMessage invite = record_.dialog.CreateRequest("INVITE");
  AddSessionHeaders(invite);
  // Only changes are reported, and the room may have another status: after an unanswered INFO, or one that
  // the previous owner did not replicate.
  AddVideoStatus(invite);
  AddRecordingFault(invite);
  if (const SessionTimer& timer = record_.session_timer; timer.interval != TimeDelta())
    invite.session_expires = {static_cast<uint32_t>(timer.interval / 1s),
                              timer.is_local_refresher ? "uac" : "uas"};
  if (NeedsRefreshByRoom()) invite.session_expires = {kMinSessionSeconds, "uas"};
  if (min_session_seconds_ != 0) invite.SetMinSessionInterval(min_session_seconds_);
  const uint64_t sdp_version = record_.origin.version;
  invite.SetBody(kSdpContentType, media_.CreateOffer());
  if (record_.origin.version != sdp_version) ReplicateRecord();
  is_reinvite_pending_ = true;
  is_reinvite_relayed_ = SelectRelayNode().has_value();
  SendRequest(std::move(invite),
              reinvite_guard_.Bind(std::bind_front(&RoomSession::HandleReinviteResponse, this)));
}

// After a takeover, the flow or connection of the room's first request may be the only one that a NAT admits
// from this node. A later request may come on a second connection that closes at once.
void RoomSession::AdoptFirstFlow(const SipPeer& peer) {
  const SipPeer& next_hop = record_.dialog.next_hop;
  if (record_.term == 0 || state_ != State::kEstablished || peer.protocol != next_hop.protocol ||
      peer.address.ip != next_hop.address.ip || std::exchange(has_adopted_flow_, true) ||
      peer.address == next_hop.address)
    return;
  record_.dialog.SetNextHop(peer);
  RestartPendingReinvite();
}

void RoomSession::RelayPendingReinvite() {
  if (!is_reinvite_relayed_ && SelectRelayNode()) RestartPendingReinvite();
}

void RoomSession::RestartPendingReinvite() {
  if (!is_reinvite_pending_ || (state_ != State::kTakingOver && state_ != State::kEstablished)) return;
  reinvite_guard_.CancelCallbacks();
  is_reinvite_pending_ = false;
  SendReinvite();
}

void RoomSession::HandleReinviteResponse(const SipMessage& response) {
  is_reinvite_pending_ = false;
  // RFC 4028, section 7.3.
  if (response.status == 422 && response.min_session_seconds > min_session_seconds_) {
    min_session_seconds_ = response.min_session_seconds;
    return reinvite_timer_.StartAfter(reinvite_backoff_.TakeDelay(context_.scheduler));
  }
  if (!response.IsSuccess()) return HandleReinviteFailure(response);
  record_.unsent_ack.reset();
  reinvite_backoff_.Reset();
  RestartSessionTimer();
  // Some rooms omit an answer that has not changed.
  if (const Status status =
          response.HasSdp() ? media_.ApplyDescription(response.body, SdpRole::kAnswer) : kOk;
      !status) {
    relay_node_.reset();
    return HangUp(status.GetError().message);
  }
  record_.dialog.HandleRefreshResponse(response);
  if (const std::optional<SessionExpires>& expires = response.session_expires) {
    record_.session_timer = {std::max(expires->seconds, kMinSessionSeconds) * 1s,
                             expires->refresher != "uas"};
  } else {
    record_.session_timer.is_local_refresher = true;  // RFC 4028, section 7.2.
  }
  Establish();
  ReplicateRecord();
}

void RoomSession::HandleReinviteFailure(const SipMessage& response) {
  const int status = response.status;
  const Timestamp now = context_.scheduler.GetNow();
  if (status == 481) return EndSession("the room no longer knows the dialog");
  const bool is_taking_over = state_ == State::kTakingOver;
  // Some rooms accept only a version that has risen by one.
  if (is_taking_over && record_.consecutive_sdp_version && IsRefusalOfOffer(status)) {
    media_.SetSdpVersion(*std::exchange(record_.consecutive_sdp_version, std::nullopt));
    return SendReinvite();
  }
  // A proxy answers for a room that it cannot reach (RFC 3261, sections 16.7 and 16.9).
  const bool may_be_gone = !is_taking_over && IsSilent(now) && IsDeliveryFailure(status);
  if (may_be_gone &&
      now - std::max(refresh_time_, media_.GetConnection().GetLastReceiveTime()) >= 2 * kSilenceTimeout)
    return HangUp(fmt::format("the room is unreachable: status={}", status), Departure::kDisconnected);
  // In a takeover, the room's request is pending at the previous owner, and the room has no media meanwhile.
  if (status == 491 && record_.dialog.is_caller && !is_taking_over)
    return reinvite_timer_.StartAfter(kCallerGlareDelay + reinvite_backoff_.TakeDelay(context_.scheduler));
  if (status == 491 || status == 500 || may_be_gone ||
      (is_taking_over && now - start_time_ < kRefusedTakeoverTimeout))
    return reinvite_timer_.StartAfter(reinvite_backoff_.TakeDelay(context_.scheduler));
  // Any response shows that the room exists, and leaves an established session as it was. So does its media:
  // after a handover, a firewall may admit no request from this node.
  if (is_taking_over || (status == 408 && IsSilent(now)))
    return HangUp(fmt::format("the re-INVITE failed with status={}", status), Departure::kDisconnected);
  refresh_time_ = now;
  ScheduleRefreshRetry(response.retry_after_s * 1s);
}

void RoomSession::RestartSessionTimer() {
  refresh_time_ = session_timer_start_time_ = context_.scheduler.GetNow();
  refresh_retry_time_.reset();
  refresh_backoff_.Reset();
}

// Only a 2xx extends the session (RFC 4028, section 10). The retries end when the room may hang up. If it
// does not, they continue once per refresh period.
void RoomSession::ScheduleRefreshRetry(TimeDelta min_delay) {
  const Timestamp now = context_.scheduler.GetNow();
  const TimeDelta interval = record_.session_timer.interval;
  const TimeDelta remaining_time = session_timer_start_time_ + GetRefreshTimeout(interval) - now;
  const TimeDelta delay = std::max(min_delay, refresh_backoff_.TakeDelay(context_.scheduler));
  refresh_retry_time_ = now + (remaining_time > 0s ? std::min(delay, remaining_time / 2) : interval / 2);
}

void RoomSession::SendInfo(SipMessage request) {
  const bool is_status = request.body.empty();
  SendRequest(std::move(request), guard_.Bind([this, is_status](const SipMessage& response) {
    // A re-INVITE carries the status too.
    if (response.status == 408) return SendReinvite();
    if (!is_status) return;
    // A room answers 500 if a later request has overtaken this one (RFC 3261, section 12.2.2).
    if (!IsDeliveryFailure(response.status)) return status_backoff_.Reset();
    if (!status_repeat_time_)
      status_repeat_time_ = context_.scheduler.GetNow() + status_backoff_.TakeDelay(context_.scheduler);
  }));
}

void RoomSession::SendFastUpdate() {
  if (state_ != State::kEstablished || !context_.membership.HasLease()) return;
  SipMessage info = record_.dialog.CreateRequest("INFO");
  info.SetBody(kMediaControlContentType, std::string(kFastUpdateBody));
  SendInfo(std::move(info));
}

void RoomSession::ReplicateRecord() {
  if (!IsOwner()) return;
  media_.UpdateRecord();
  if (HasJoined()) replicator_.ReplicateRecord();
}

void RoomSession::HandleKey(bool has_changed_record) {
  if (state_ == State::kHandingOver) return handover_->ForwardKeypadState();
  if (!has_changed_record || !IsOwner() || !HasJoined()) return;
  media_.UpdateRecord();
  replicator_.ReplicateDurably([this] { media_.ConfirmMute(); });
}

// Unlike other causes, this does not wait for the lease: a standby would end the dialog too.
void RoomSession::Evict() {
  if (state_ == State::kEnded) return;
  if (state_ == State::kAdmitting)
    return RefuseInvite(CreateRefusal(first_invite_->first, *eviction_, GetLocalTag()));
  // The join may be committed, and the room may have another owner. See UnmatchedAnswers.
  if (dial_ && record_.unsent_ack && !context_.membership.HasLease())
    return eviction_timer_.StartAfter(kReinviteBackoff.initial_delay);
  SendBye(DescribeError(*eviction_));
  // A successor that has claimed the room learns of the eviction itself.
  state_ == State::kHandingOver ? FinishHandover(true) : EndSession(eviction_->message);
}

void RoomSession::RunMaintenance() {
  const Timestamp now = context_.scheduler.GetNow();
  if (state_ == State::kAdmitting) CheckAdmissionTimeout(now);
  if (!IsOwner() || !context_.membership.HasLease() || port_reservation_ || state_ == State::kDialling)
    return;
  if (state_ == State::kEstablished) media_.GetConnection().SendAudioKeepAlive();
  RelayPendingReinvite();
  if (state_ == State::kEstablished && !is_reinvite_pending_ && media_.PrepareSlidesOffer()) SendReinvite();
  CheckPresence(now);
  ReportRecordingFault();
  ReplicateRecord();
  ReportAdmission();
  RepeatStatus(now);
  if (state_ != State::kAdmitting) CheckTimeouts(now);
}

void RoomSession::CheckAdmissionTimeout(Timestamp now) {
  if (is_superseded_) return HangUp("a newer connection of this identity has joined the call");
  // The commit has a timeout of its own.
  if (join_ && !HasJoined()) return;
  const bool awaits_control_plane = port_reservation_ || (!join_ && !recording_fault_ && !media_.IsAtEntry());
  if (awaits_control_plane && now - start_time_ >= kCommitTimeout) {
    const Error error =
        MakeControlPlaneError(port_reservation_ ? "etcd has not committed the RTP ports"
                                                : "the call's controller has not read the call");
    return RefuseInvite(CreateRefusal(first_invite_->first, error, GetLocalTag()));
  }
  if (now - start_time_ >= kAdmissionTimeout) HangUp("the composite was not ready in time");
}

void RoomSession::CheckPresence(Timestamp now) {
  const TimeDelta timeout = state_ == State::kTakingOver ? kTakeoverPresenceTimeout : kPresenceTimeout;
  const Timestamp receive_time = std::max(refresh_time_, media_.GetConnection().GetLastReceiveTime());
  media_.SetPresence(now - receive_time < timeout         ? RoomPresence::kSending
                     : now - probe_answer_time_ < timeout ? RoomPresence::kSilent
                                                          : RoomPresence::kLost);
  const bool is_keep_alive_due = now - std::max(start_time_, probe_time_) >= kKeepAliveInterval;
  const bool is_silent = now - std::max(receive_time, probe_time_) >= kProbeInterval;
  if (state_ != State::kEstablished || is_probe_pending_ || is_reinvite_pending_ ||
      (!is_silent && !is_keep_alive_due))
    return;
  is_probe_pending_ = true;
  probe_time_ = now;
  SendRequest(record_.dialog.CreateRequest("OPTIONS"),
              guard_.Bind([this, is_silent](const SipMessage& response) {
                is_probe_pending_ = false;
                // The room's BYE may have been lost. Some rooms refuse only OPTIONS like this, so a re-INVITE
                // decides.
                if (is_silent && response.status == 481) SendReinvite();
                if (IsAnswerOfRoom(response)) probe_answer_time_ = context_.scheduler.GetNow();
              }));
}

void RoomSession::CheckTimeouts(Timestamp now) {
  const auto& [interval, is_local_refresher] = record_.session_timer;
  const TimeDelta session_age = now - refresh_time_;
  const bool has_timer = interval != TimeDelta();
  if (is_superseded_) return HangUp("a newer connection of this identity has joined the call");
  if (pending_ack_ && session_age >= kSipTransactionTimeout)
    return HangUp("no ACK arrived", Departure::kDisconnected);
  if (state_ == State::kTakingOver && now - start_time_ >= kTakeoverTimeout)
    return HangUp("the room did not accept the takeover", Departure::kDisconnected);
  // RFC 4028, section 10.
  if (has_timer && session_age >= (is_local_refresher ? interval : GetRefreshTimeout(interval)))
    return HangUp("the session timer expired", Departure::kDisconnected);
  const bool is_refresh_due = has_timer && is_local_refresher &&
                              now - session_timer_start_time_ >= interval / 2 &&
                              now >= refresh_retry_time_.value_or(now);
  if (((IsSilent(now) && session_age >= kSilenceTimeout) || is_refresh_due) && !reinvite_timer_.IsRunning())
    SendReinvite();
}

bool RoomSession::IsSilent(Timestamp now) {
  return now - media_.GetConnection().GetLastReceiveTime() >= kSilenceTimeout;
}

void RoomSession::HangUp(std::string_view cause) { HangUp(cause, Departure::kLeft); }

void RoomSession::HangUp(std::string_view cause, Departure departure) {
  if (state_ == State::kAdmitting)
    return RefuseInvite(CreateRefusal(first_invite_->first, 503, cause, GetLocalTag()));
  if (state_ == State::kDialling) return StopDial(cause);
  if (state_ == State::kHandingOver) return FinishHandover(false);
  // A standby may own the call by now. If none does, the next maintenance or silence timeout ends it.
  if (state_ == State::kEnded || (!context_.membership.HasLease() && state_ == State::kEstablished)) return;
  if (context_.membership.HasLease()) SendBye(cause);
  EndSession(cause, departure);
}

void RoomSession::SendBye(std::string_view cause) {
  SendAnswerAck();
  SipMessage bye = CreateBye(record_.dialog, cause);
  if (state_ != State::kAnswered || !pending_ack_)
    return SendRequest(std::move(bye), [](const SipMessage&) {});
  // A room that has not got the 200 yet refuses a BYE, and then starts its call (RFC 3261, section 15).
  context_.endpoint.CallAfterAck(bye.call_id, bye.to.tag, pending_ack_->sequence_number,
                                 [&context = context_, bye, next_hop = record_.dialog.next_hop,
                                  answers_challenges = record_.AnswersChallenges(),
                                  release_ports = media_.GetConnection().CreatePortReleaser()] {
                                   const auto on_response = [release_ports](const SipMessage& response) {
                                     if (response.IsSuccess()) release_ports();
                                   };
                                   if (answers_challenges)
                                     return SendRequestWithDigest(context, bye, next_hop, on_response);
                                   context.endpoint.SendRequest(bye, next_hop, on_response);
                                 });
}

void RoomSession::EndSession(std::string_view cause, Departure departure,
                             std::optional<TimeDelta> leave_age) {
  spdlog::info("room ended call_id={} participant_id={} cause={:?}", record_.admission.call_id,
               ToInteger(record_.GetId()), cause);
  const bool has_left = departure == Departure::kLeft && media_.MarkAsLeft(leave_age);
  state_ = State::kEnded;
  if (dial_ && !HasJoined()) dial_->Stop(DialState::kFailed, cause);
  join_.reset();
  LeaveMovedSession();
  if (HasJoined()) {
    replicator_.DeleteRecord(has_left);
  } else {
    // Callers without a secret must not fill the quarantine.
    ReleasePorts();
  }
  reinvite_guard_.CancelCallbacks();
  guard_.CancelCallbacks();
  end_timer_.StartAfter({});
}

}  // namespace ronde
