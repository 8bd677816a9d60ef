#include "gateway/sip/room_service.h"

#include <fmt/format.h>

#include "base/crypto/hmac.h"
#include "base/hash.h"
#include "call/edge/refused_join.h"
#include "call/protocol/pin_identity.h"
#include "cluster/membership/cluster_clock.h"
#include "gateway/sip/room_responses.h"
#include "rtc/sdp/sdp_document.h"
#include "rtc/sip/sip_credentials.h"

namespace ronde {
namespace {

// Bounds a count and not an age, because some rooms ignore the successor's Contact for the whole call.
constexpr size_t kMaxMovedDialogCount = 10'000;

uint64_t CreatePortSeed(const RoomContext& context, const KeyRing& key) {
  const Bytes input = Serialize(std::tuple(std::string("rtp-ports"), context.membership.GetSelf().identity,
                                           context.scheduler.GetWallTime()));
  return ComputeHash(ComputeHmacSha256(AsBytes(key.GetCurrentKey()), input));
}

}  // namespace

RoomService::RoomService(EdgeService& edge, MetadataStore& metadata_store, const RoomNetwork& network,
                         KeyRing token_key, ShortPinStore& pin_store, WorkerPool& worker_pool, Disk& disk,
                         RoomHandoff& handoff)
    : token_key_(std::move(token_key)),
      context_{edge.GetContext(),
               edge,
               network,
               token_key_,
               endpoint_,
               dialog_store_,
               lease_,
               entry_gate_,
               entry_screens_,
               port_pool_,
               std::bind_front(&RoomService::SelectRtpLoop, this),
               bfcp_transport_,
               port_releaser_,
               connections_by_address_},
      main_rtp_loop_(context_.scheduler, context_.counters, network),
      request_limiter_(&network.trunks),
      lease_(context_.scheduler, context_.membership),
      entry_gate_(context_.scheduler, pin_store, network.wrong_pins_per_minute),
      entry_screens_(worker_pool),
      endpoint_(context_.scheduler, network.listeners, context_.counters,
                std::bind_front(&RoomService::HandleRequest, this),
                [this](const SipMessage& response, const SipPeer& peer) {
                  dial_agent_.GetUnmatchedAnswers().HandleAnswer(response, peer);
                }),
      dialog_store_(context_, token_key_),
      port_pool_(context_.scheduler, network, metadata_store, disk, context_.membership.GetSelf().identity,
                 handoff.rtp_ports, CreatePortSeed(context_, token_key_)),
      standby_(
          context_, handoff,
          [this](RoomRecord record, std::optional<NodeIdentity> relay_node, RtpPortPool::Reservation ports) {
            if (RoomSession* session = CreateSession(std::move(record)))
              session->TakeOver(relay_node, std::move(ports));
          }),
      relay_handler_(context_.messenger.RegisterRequestHandler<RelaySipRequest>(
          [this](const MessageSender& sender, RelaySipRequest relay, const auto& responder) {
            RelayRequest(sender.id, std::move(relay), responder);
          })),
      release_handler_(context_.messenger.RegisterRequestHandler<ReleaseRoomRequest>(
          [this](const MessageSender&, const ReleaseRoomRequest& request, const auto& responder) {
            const auto session = sessions_.find({request.sip_call_id, request.remote_tag});
            if (session == sessions_.end())
              return responder(Error{ErrorCode::kNotFound, "this node does not have the room"});
            session->second.HandleReleaseRequest(request, responder);
          })),
      keypad_handler_(context_.messenger.RegisterHandler<RoomKeypadMessage>(
          [this](const MessageSender&, const RoomKeypadMessage& message) {
            if (const auto session = sessions_.find({message.sip_call_id, message.remote_tag});
                session != sessions_.end())
              session->second.SetKeypadState(message.state);
          })),
      dial_agent_(context_, metadata_store, handoff.sent_dials,
                  {std::bind_front(&RoomService::Dial, this), std::bind_front(&RoomService::StopDial, this)}),
      dial_drain_timer_(context_.scheduler, [this] {
        for (auto& [key, session] : sessions_) session.StopDial("the node is stopping");
      }) {}

size_t RoomService::MoveRooms() {
  // Spreads the claims and re-INVITEs of a node with many rooms.
  constexpr size_t kMaxBatchSize = 30;
  // A room that rings cannot move. This leaves time to commit its end, or to move it if it answers.
  constexpr TimeDelta kMaxRingTime = 10s;
  if (!std::exchange(is_draining_, true)) dial_drain_timer_.StartAfter(kMaxRingTime);
  size_t started_count = 0;
  for (auto& [key, session] : sessions_) {
    if (started_count < kMaxBatchSize && session.StartHandover()) ++started_count;
  }
  return std::max<size_t>(
      {sessions_.size(), dial_agent_.GetDialCount(), endpoint_.MayRetransmit() ? 1U : 0U});
}

void RoomService::RelocateRooms(size_t count) {
  size_t moving_count = 0;
  for (auto& [key, session] : sessions_) {
    if (moving_count < count && session.Relocate()) ++moving_count;
  }
}

void RoomService::HangUpRooms() {
  for (auto& [key, session] : sessions_)
    session.HangUp("the node is stopping, and no other node took the call over");
}

void RoomService::RelayRequest(NodeId sender, RelaySipRequest relay,
                               std::function<void(Result<SipMessage>)> responder) {
  if (relay.response_address && relay.next_hop) {
    endpoint_.SendRequestForOtherHost(std::move(relay.request), *relay.next_hop, *relay.response_address);
    return responder(SipMessage());
  }
  const auto session = sessions_.find({relay.request.call_id, relay.request.to.tag});
  RoomHandover* const handover = session != sessions_.end() ? session->second.FindHandover() : nullptr;
  if (handover != nullptr)
    return handover->RelayRequest(sender, std::move(relay.request), std::move(responder));
  if (!relay.next_hop)
    return responder(Error{ErrorCode::kNotFound, "this node is not handing the room over"});
  if (relay.answers_challenges)
    return SendRequestWithDigest(context_, std::move(relay.request), *relay.next_hop, std::move(responder));
  endpoint_.SendRequest(std::move(relay.request), *relay.next_hop, std::move(responder));
}

void RoomService::HandleRequest(const SipMessage& request, const SipPeer& peer) {
  const auto session = sessions_.find({request.call_id, request.from.tag});
  const bool has_session = session != sessions_.end();
  if (has_session && request.method == "CANCEL") return session->second.HandleCancel(request, peer);
  if (has_session && request.to.tag == session->second.GetLocalTag())
    return session->second.HandleRequest(request, peer);
  // A dial that rings has no key with the callee's tag.
  if (const auto dial = sessions_.find({request.call_id, ""});
      dial != sessions_.end() && dial->second.IsDialling() && request.to.tag == dial->second.GetLocalTag())
    return dial->second.HandleRequest(request, peer);
  if (request.method == "ACK") return;
  if (const std::optional<SipMessage> response = HandleRequestOutsideDialog(request, peer, has_session))
    endpoint_.SendStatelessResponse(*response, peer);
}

std::optional<SipMessage> RoomService::HandleRequestOutsideDialog(const SipMessage& request,
                                                                  const SipPeer& peer, bool has_session) {
  // The same for each retransmission of the request.
  const std::string tag = fmt::format("{:x}", ComputeHash(AsBytes(request.call_id)));
  if (const Status status = request_limiter_.AdmitRequest(request, peer.address, context_.scheduler.GetNow());
      !status) {
    context_.counters.Increment("sip_rate_limited_requests");
    return CreateRefusal(request, status.GetError(), tag);
  }
  if (!request.to.tag.empty() || request.method == "CANCEL") {
    // A 481 would make the room end a call that a standby is taking over.
    const std::string& user = request.request_uri.user;
    const bool is_for_predecessor =
        user.starts_with(kContactUserPrefix) &&
        user != FormatContactUser(context_.membership.GetSelf().identity.incarnation);
    const bool may_have_moved =
        request.method != "BYE" &&
        (is_draining_ || std::ranges::count(moved_tag_hashes_, ComputeHash(AsBytes(request.to.tag))) > 0);
    return is_for_predecessor || may_have_moved
               ? CreateRefusal(request, 500, "the call is moving to another node", tag)
               : CreateRefusal(request, 481, "no such dialog", tag);
  }
  if (request.method != "INVITE" && request.method != "OPTIONS")
    return CreateRefusal(request, 405, "the method is not supported", tag);
  if (!context_.membership.HasLease())
    return CreateRefusal(request, 503, "this node is cut off from the cluster: try another node", tag);
  if (context_.membership.IsUnschedulable(context_.membership.GetSelf().identity.id))
    return CreateRefusal(request, 503, "this node is draining: try another node", tag);
  if (request.method == "OPTIONS") {
    SipMessage response = CreateSipResponse(request, 200, tag);
    AddCapabilityHeaders(response);
    return response;
  }
  if (has_session) return CreateRefusal(request, 482, "a call with this Call-ID and From tag exists", tag);
  return AdmitInvite(request, peer, tag);
}

std::optional<SipMessage> RoomService::AdmitInvite(const SipMessage& invite, const SipPeer& peer,
                                                   std::string_view refusal_tag) {
  Scheduler& scheduler = context_.scheduler;
  const std::optional<std::string> dialled_pin = ReadEntryAddress(invite);
  Result<JoinClaims> claims =
      dialled_pin ? JoinClaims()
                  : AuthenticateInvite(invite, peer.address, token_key_, GetExternalTime(scheduler),
                                       context_.membership.GetTokenCutoff());
  if (!claims) {
    SipMessage response = CreateRefusal(invite, claims.GetError(), refusal_tag);
    if (response.status == 403) request_limiter_.RecordWrongSecret(invite, peer.address, scheduler.GetNow());
    if (response.status == 401)
      response.AddHeader("WWW-Authenticate",
                         CreateDigestChallenge(invite, peer.address, token_key_.GetCurrentKey(),
                                               GetExternalTime(scheduler)));
    context_.counters.Increment(response.status == 401 ? "sip_challenges" : "sip_authentication_failures");
    return response;
  }
  if (!invite.contact) return CreateRefusal(invite, 400, "an INVITE needs a Contact", refusal_tag);
  if (std::optional<SipMessage> refusal = CheckSessionRequest(invite, refusal_tag)) return refusal;
  // A room usually dials a call that runs on another node.
  if (const Status status =
          context_.edge.GetOverloadControl().AdmitClient(ClientPriority::kJoin, claims->call_id);
      !status) {
    ReportRefusedInvite(invite, peer, *claims, status.GetError());
    return CreateRefusal(invite, status.GetError(), refusal_tag);
  }

  std::optional<RoomEntry::Options> entry;
  if (dialled_pin) {
    const std::string caller_key = request_limiter_.GetCallerKey(invite, peer.address);
    Result<Registration> registration = entry_gate_.AdmitCaller(caller_key);
    if (!registration) return CreateRefusal(invite, registration.GetError(), refusal_tag);
    entry = {caller_key, *dialled_pin, *std::move(registration)};
  }
  claims->name = invite.display_name;
  RoomRecord record{.admission = CreateAdmission(*claims, scheduler),
                    .dialog = SipDialog::CreateForCallee(invite, peer, GenerateSipToken(scheduler)),
                    .remote_sdp = invite.body,
                    .origin = {static_cast<uint32_t>(scheduler.GenerateRandom() >> 33), 0,
                               context_.network.listeners.address},
                    .peer_addresses = invite.via_addresses,
                    .is_started_by_trunk = context_.network.dial_policy.IsSentByTrunk(invite, peer.address),
                    .supports_session_timer = invite.supports_session_timer};
  record.admission.cutoff_time = context_.membership.GetCutoffTime();
  // A PIN proves no identity, so its holder must not replace another participant.
  if (claims->identity.empty()) {
    Participant& participant = record.admission.participant;
    participant.id = CreatePinParticipantId(participant.id, HashCaller(invite, peer));
    participant.identity = FormatPinIdentity(participant.id);
  }
  JoinCredentials credentials;
  const WallTime expiry_time = scheduler.GetWallTime() + (claims->expiry_time - GetExternalTime(scheduler));
  if (!claims->identity.empty()) {
    credentials.expiry_time = expiry_time;
  } else if (!dialled_pin) {
    credentials.pin_expiry_time = expiry_time;
    credentials.pin_hashes = ComputePinHashes(SplitSdpPair(invite.request_uri.user, "*").second, token_key_);
  }
  CreateSession(std::move(record))->AcceptInvite(invite, peer, std::move(credentials), std::move(entry));
  return std::nullopt;
}

uint64_t RoomService::HashCaller(const SipMessage& invite, const SipPeer& peer) const {
  const SocketAddress& origin = invite.via_addresses.empty() ? peer.address : invite.via_addresses.back();
  // The callers of a trunk who withhold their numbers all have the same From URI.
  const std::optional<std::string> caller = FindAssertedCaller(invite, peer.address, context_.network.trunks);
  return ComputeCallerHash(caller.value_or(fmt::format("{} {}", GetClientKey(origin), invite.from.uri)),
                           token_key_);
}

void RoomService::ReportRefusedInvite(const SipMessage& invite, const SipPeer& peer, const JoinClaims& claims,
                                      const Error& refusal) {
  const std::string identity = claims.identity.empty()
                                   ? FormatPinIdentity(CreatePinParticipantId({}, HashCaller(invite, peer)))
                                   : claims.identity;
  const std::optional<std::string> short_pin = ReadEntryAddress(invite);
  if (!short_pin) return ReportRefusedJoin(context_.edge.GetContext(), claims.call_id, identity, refusal);
  // The lookup has the limits of the entry screen.
  const std::string caller_key = request_limiter_.GetCallerKey(invite, peer.address);
  if (short_pin->empty() || short_pin->size() > kMaxShortPinSize || !entry_gate_.AdmitCaller(caller_key))
    return;
  entry_gate_.CheckPin(*short_pin, caller_key,
                       guard_.Bind([this, identity, refusal](const Result<PinGrant>& grant) {
                         if (grant)
                           ReportRefusedJoin(context_.edge.GetContext(), grant->call_id, identity, refusal);
                       }));
}

RtpLoop& RoomService::SelectRtpLoop() {
  const std::vector<RtpLoop*>& loops = context_.network.rtp_loops;
  return loops.empty() ? main_rtp_loop_ : *loops[next_rtp_loop_index_++ % loops.size()];
}

RoomSession* RoomService::CreateSession(RoomRecord&& record) {
  const SessionKey key(record.dialog.call_id, record.dialog.remote.tag);
  std::erase(moved_tag_hashes_, ComputeHash(AsBytes(record.dialog.local.tag)));
  const auto [entry, is_new] =
      sessions_.try_emplace(key, context_, std::move(record), [this, key] { EraseSession(key); });
  return is_new ? &entry->second : nullptr;
}

void RoomService::EraseSession(const SessionKey& key) {
  const auto session = sessions_.find(key);
  if (session->second.HasMoved()) {
    moved_tag_hashes_.push_back(ComputeHash(AsBytes(session->second.GetLocalTag())));
    if (moved_tag_hashes_.size() > kMaxMovedDialogCount) moved_tag_hashes_.pop_front();
  }
  sessions_.erase(session);
}

void RoomService::Dial(RoomRecord&& record, DialAttempt::Options options) {
  const auto key = std::make_shared<SessionKey>(record.dialog.call_id, "");
  RoomSession& session =
      sessions_.try_emplace(*key, context_, std::move(record), [this, key] { EraseSession(*key); })
          .first->second;
  session.Dial(std::move(options), [this, key](const OutgoingInvite::Answer& answer) {
    const SipDialog& dialog = answer.dialog;
    dial_agent_.GetUnmatchedAnswers().RecordAnswer(answer.response, dialog.next_hop);
    // The room has no tag, or has used it for a call of its own with this Call-ID.
    if (sessions_.contains({dialog.call_id, dialog.remote.tag})) return;
    auto node = sessions_.extract(*key);
    node.key().second = key->second = dialog.remote.tag;
    sessions_.insert(std::move(node));
  });
}

void RoomService::StopDial(const std::string& sip_call_id, std::string_view cause) {
  if (const auto session = sessions_.find({sip_call_id, ""}); session != sessions_.end())
    session->second.StopDial(cause);
}

}  // namespace ronde
