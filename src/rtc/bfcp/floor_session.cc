#include "rtc/bfcp/floor_session.h"

#include <algorithm>

#include "base/crypto/secure_random.h"

namespace ronde {
namespace {

using Holder = FloorState::Holder;
using Primitive = BfcpPrimitive;
using Type = BfcpAttributeType;

// Timer T1, which doubles, and the time for which a client may repeat a request (RFC 8855, section 8.3).
constexpr TimeDelta kRetransmissionInterval = 500ms;
constexpr int kMaxTransmissionCount = 4;
constexpr TimeDelta kResponseLifetime = 10s;
constexpr size_t kMaxCachedResponseCount = 8;
// A NAT may forget an idle UDP flow after 30 s.
constexpr TimeDelta kKeepAliveInterval = 15s;
// A STUN Binding indication (RFC 8855, section 6.2.4).
constexpr std::array<uint8_t, 20> kKeepAlive = {0x00, 0x11, 0x00, 0x00, 0x21, 0x12, 0xa4, 0x42};
// Clients count their transactions from one, so an ID with this bit is rarely theirs.
constexpr uint16_t kServerTransactionBit = 0x8000;
// The IDs of `FloorState::Generate` are higher.
constexpr uint16_t kOtherUserId = 1;
constexpr uint8_t kMaxVersion = 2;

uint16_t GetNextRequestId(uint16_t id) { return id == UINT16_MAX ? 1 : id + 1; }

BfcpMessage CreateError(BfcpErrorCode code, std::string_view cause, const Bytes& details = {}) {
  BfcpAttribute error_code{Type::kErrorCode, {static_cast<uint8_t>(code)}};
  AppendBytes(error_code.value, details);
  return {.primitive = Primitive::kError,
          .attributes = {std::move(error_code), {Type::kErrorInfo, {cause.begin(), cause.end()}}}};
}

BfcpMessage CreateHelloAck(bool is_tcp) {
  BfcpAttribute primitives{Type::kSupportedPrimitives};
  const Primitive last_primitive = is_tcp ? Primitive::kError : Primitive::kGoodbyeAck;
  for (uint8_t value = 1; value <= static_cast<uint8_t>(last_primitive); ++value) {
    if (Primitive{value} != Primitive::kChairAction && Primitive{value} != Primitive::kChairActionAck)
      primitives.value.push_back(value);
  }
  BfcpAttribute attributes{Type::kSupportedAttributes};
  for (uint8_t value = 1; value <= static_cast<uint8_t>(Type::kOverallRequestStatus); ++value)
    attributes.value.push_back(value << 1);
  return {.primitive = Primitive::kHelloAck, .attributes = {std::move(primitives), std::move(attributes)}};
}

// In the format of the error's details (RFC 8855, section 5.2.6.1).
Bytes ListUnknownMandatoryTypes(const BfcpMessage& message) {
  Bytes types;
  for (const BfcpAttribute& attribute : message.attributes) {
    const uint8_t entry = static_cast<uint8_t>(attribute.type) << 1;
    if (attribute.is_mandatory && (entry == 0 || attribute.type > Type::kOverallRequestStatus) &&
        std::ranges::count(types, entry) == 0)
      types.push_back(entry);
  }
  return types;
}

}  // namespace

// Both IDs fit a device's signed integers.
FloorState FloorState::Generate() {
  const Bytes random = GenerateSecureBytes(sizeof(uint32_t) + sizeof(uint16_t));
  return {LoadBigEndian<uint32_t>(random.data()) >> 2 | 1U << 30,
          static_cast<uint16_t>(LoadBigEndian<uint16_t>(&random[sizeof(uint32_t)]) >> 2 | 1U << 14)};
}

FloorSession::FloorSession(Scheduler& scheduler, BfcpTransport& transport, FloorState& state,
                           Callbacks callbacks)
    : scheduler_(scheduler),
      transport_(transport),
      state_(state),
      callbacks_(std::move(callbacks)),
      is_continued_(state.request_id != 0),
      lost_request_id_(IsGranted() ? std::nullopt : std::optional(GetNextRequestId(state.request_id))),
      transaction_id_(static_cast<uint16_t>(scheduler.GenerateRandom())),
      receiver_(transport.AddReceiver(
          state.conference_id, state.user_id,
          {std::bind_front(&FloorSession::HandleMessage, this), [this](const SocketAddress& address) {
             if (client_.peer.is_tcp && learned_address_ == address) learned_address_.reset();
           }})) {}

void FloorSession::SetClient(const Client& client) {
  const bool has_moved = client.peer != client_.peer;
  client_ = client;
  if (!has_moved) return;
  learned_address_.reset();
  notification_.reset();
  retransmission_timer_.Stop();
  needs_floor_status_ |= is_started_ && state_.holder == Holder::kOther;
  if (is_started_ && client.peer.is_tcp) SendKeepAlive();
  notification_timer_.StartAfter({});
}

void FloorSession::Start() {
  if (std::exchange(is_started_, true)) return;
  keep_alive_timer_.StartPeriodic(kKeepAliveInterval);
  if (client_.peer.is_tcp) SendKeepAlive();
  notification_timer_.StartAfter({});
}

void FloorSession::SetOtherPresenter(bool is_presenting) {
  if (std::exchange(is_continued_, false) && !IsGranted()) needs_floor_status_ = true;
  if (!IsGranted()) SetHolder(is_presenting ? Holder::kOther : Holder::kNobody);
  if (needs_floor_status_) notification_timer_.StartAfter({});
}

void FloorSession::RevokeFloor() {
  if (!IsGranted()) return;
  revoked_request_id_ = state_.request_id;
  SetHolder(Holder::kNobody);
}

void FloorSession::RevokeLostGrant() {
  if (!lost_request_id_) return;
  revoked_request_id_ = std::exchange(lost_request_id_, std::nullopt);
  // A room takes the last status for that of the floor.
  needs_floor_status_ |= state_.holder == Holder::kOther;
  notification_timer_.StartAfter({});
}

// Rooms send no FloorQuery, and still expect a FloorStatus when another presentation starts or ends.
void FloorSession::SetHolder(Holder holder) {
  if (holder == state_.holder) return;
  was_client_last_holder_ = IsGranted();
  needs_floor_status_ =
      is_subscribed_ || holder == Holder::kOther || (holder == Holder::kNobody && !was_client_last_holder_);
  state_.holder = holder;
  if (holder != Holder::kNobody) state_.request_id = GetNextRequestId(state_.request_id);
  // An outdated status must not be retransmitted after a response that has the new one.
  if (notification_ && notification_->primitive == Primitive::kFloorStatus) {
    notification_.reset();
    retransmission_timer_.Stop();
  }
  notification_timer_.StartAfter({});
  callbacks_.on_change();
}

void FloorSession::HandleMessage(const BfcpMessage& message, const BfcpPeer& source) {
  if (source.is_tcp != client_.peer.is_tcp || !callbacks_.is_serving()) return;
  if (std::exchange(learned_address_, source.address) != source.address && state_.holder == Holder::kOther)
    needs_floor_status_ = true;
  if (unconfirmed_request_id_) revoked_request_id_ = std::exchange(unconfirmed_request_id_, std::nullopt);
  notification_timer_.StartAfter({});
  if (HandleAcknowledgement(message)) return;

  const Timestamp now = scheduler_.GetNow();
  const auto cached = std::ranges::find(responses_, message, &CachedResponse::request);
  if (cached != responses_.end() && now < cached->expiry_time) return SendBytes(cached->response);
  if (cached != responses_.end()) responses_.erase(cached);
  BfcpMessage response = HandleRequest(message);
  response.version = std::clamp<uint8_t>(message.version, 1, kMaxVersion);
  response.is_response = !source.is_tcp;
  response.conference_id = message.conference_id;
  response.transaction_id = message.transaction_id;
  response.user_id = message.user_id;
  SendBytes(response.Encode());
  if (source.is_tcp) return;
  if (responses_.size() == kMaxCachedResponseCount) responses_.pop_front();
  responses_.push_back({message, response.Encode(), now + kResponseLifetime});
}

// Returns true if `message` is no request. Version 1 need not set the R flag.
bool FloorSession::HandleAcknowledgement(const BfcpMessage& message) {
  const bool is_draft_acknowledgement = message.version == 1 &&
                                        message.primitive == Primitive::kDraftFloorStatusAck &&
                                        (message.transaction_id & kServerTransactionBit) != 0;
  if (!message.is_response && !is_draft_acknowledgement && message.primitive != Primitive::kError &&
      message.primitive != Primitive::kFloorRequestStatusAck &&
      message.primitive != Primitive::kFloorStatusAck)
    return false;
  if (!notification_ || notification_->transaction_id != message.transaction_id) return true;
  if (notification_->primitive == Primitive::kFloorStatus) {
    needs_floor_status_ = false;
  } else {
    revoked_request_id_.reset();
  }
  notification_.reset();
  retransmission_timer_.Stop();
  return true;
}

BfcpMessage FloorSession::HandleRequest(const BfcpMessage& request) {
  if (request.version == 0 || request.version > kMaxVersion)
    return CreateError(BfcpErrorCode::kUnsupportedVersion, "the version must be 1 or 2");
  state_.version = request.version;
  if (const Bytes types = ListUnknownMandatoryTypes(request); !types.empty())
    return CreateError(BfcpErrorCode::kUnknownMandatoryAttribute, "a mandatory attribute is unknown", types);
  switch (request.primitive) {
    case Primitive::kHello:
      return CreateHelloAck(client_.peer.is_tcp);
    case Primitive::kFloorRequest:
      return HandleFloorRequest(request);
    case Primitive::kFloorRelease:
      return HandleFloorRelease(request);
    case Primitive::kFloorQuery:
      return HandleFloorQuery(request);
    case Primitive::kFloorRequestQuery:
      if (state_.holder == Holder::kNobody ||
          request.ListIds(Type::kFloorRequestId) != std::vector{state_.request_id})
        return CreateError(BfcpErrorCode::kUnknownFloorRequestId, "no request with this ID holds the floor");
      return {.primitive = Primitive::kFloorRequestStatus,
              .attributes = {CreateFloorStatus().attributes.back()}};
    case Primitive::kUserQuery:
      return {.primitive = Primitive::kUserStatus,
              .attributes = IsGranted() ? std::vector{CreateFloorStatus().attributes.back()}
                                        : std::vector<BfcpAttribute>()};
    case Primitive::kChairAction:
      return CreateError(BfcpErrorCode::kUnauthorizedOperation, "the floor has no chair");
    case Primitive::kGoodbye:
    case Primitive::kDraftGoodbye:
      is_subscribed_ = false;
      if (IsGranted()) SetHolder(Holder::kNobody);
      return {.primitive = request.primitive == Primitive::kGoodbye ? Primitive::kGoodbyeAck
                                                                    : Primitive::kDraftGoodbyeAck};
    default:
      return CreateError(BfcpErrorCode::kUnknownPrimitive, "a server does not accept this primitive");
  }
}

BfcpMessage FloorSession::HandleFloorRequest(const BfcpMessage& request) {
  if (request.ListIds(Type::kFloorId) != std::vector{client_.floor_id})
    return CreateError(BfcpErrorCode::kInvalidFloorId, "FLOOR-ID must be that of a=floorid");
  for (const uint16_t user_id : request.ListIds(Type::kBeneficiaryId)) {
    if (user_id != 0 && user_id != state_.user_id)
      return CreateError(BfcpErrorCode::kUnauthorizedOperation, "BENEFICIARY-ID must be that of a=userid");
  }
  lost_request_id_.reset();
  if (!IsGranted() && !callbacks_.may_grant())
    return CreateRequestStatus(GetNextRequestId(state_.request_id), BfcpRequestStatus::kDenied);
  // The client no longer relies on the revoked request.
  revoked_request_id_.reset();
  notification_.reset();
  retransmission_timer_.Stop();
  SetHolder(Holder::kClient);
  return CreateRequestStatus(state_.request_id,
                             IsGranted() ? BfcpRequestStatus::kGranted : BfcpRequestStatus::kDenied);
}

// RFC 8855, section 13.4. A client has at most one request, and some name only the floor, or the ID zero.
BfcpMessage FloorSession::HandleFloorRelease(const BfcpMessage& request) {
  const std::vector<uint16_t> ids = request.ListIds(Type::kFloorRequestId);
  const uint16_t request_id = ids.empty() || ids.front() == 0 ? state_.request_id : ids.front();
  // After a takeover, the client may have been granted the next request already.
  if (IsGranted() && request_id != state_.request_id && request_id != GetNextRequestId(state_.request_id))
    return CreateError(BfcpErrorCode::kUnknownFloorRequestId, "no request with this ID holds the floor");
  if (IsGranted()) SetHolder(Holder::kNobody);
  return CreateRequestStatus(request_id, BfcpRequestStatus::kReleased);
}

BfcpMessage FloorSession::HandleFloorQuery(const BfcpMessage& request) {
  const std::vector<uint16_t> ids = request.ListIds(Type::kFloorId);
  if (!ids.empty() && ids != std::vector{client_.floor_id})
    return CreateError(BfcpErrorCode::kInvalidFloorId, "FLOOR-ID must be that of a=floorid");
  is_subscribed_ = !ids.empty();
  BfcpMessage response = CreateFloorStatus();
  if (state_.holder == Holder::kNobody) response.attributes.resize(1);
  if (!is_subscribed_) response.attributes.clear();
  return response;
}

BfcpAttribute FloorSession::DescribeRequest(uint16_t request_id, BfcpRequestStatus status,
                                            uint16_t user_id) const {
  const BfcpAttribute request_status{Type::kRequestStatus, {static_cast<uint8_t>(status), 0}};
  return BfcpAttribute::FromId(
      Type::kFloorRequestInformation, request_id,
      {BfcpAttribute::FromId(Type::kOverallRequestStatus, request_id, {request_status}),
       BfcpAttribute::FromId(Type::kFloorRequestStatus, client_.floor_id),
       BfcpAttribute::FromId(Type::kBeneficiaryInformation, user_id)});
}

BfcpMessage FloorSession::CreateRequestStatus(uint16_t request_id, BfcpRequestStatus status) const {
  return {.primitive = Primitive::kFloorRequestStatus,
          .attributes = {DescribeRequest(request_id, status, state_.user_id)}};
}

BfcpMessage FloorSession::CreateFloorStatus() const {
  const bool is_free = state_.holder == Holder::kNobody;
  const bool is_of_client = is_free ? was_client_last_holder_ : IsGranted();
  return {.primitive = Primitive::kFloorStatus,
          .attributes = {BfcpAttribute::FromId(Type::kFloorId, client_.floor_id),
                         DescribeRequest(state_.request_id,
                                         is_free ? BfcpRequestStatus::kReleased : BfcpRequestStatus::kGranted,
                                         is_of_client ? state_.user_id : kOtherUserId)}};
}

void FloorSession::SendNotification() {
  if (notification_ || (!revoked_request_id_ && !needs_floor_status_) || !is_started_ || !CanSend()) return;
  BfcpMessage message = revoked_request_id_
                            ? CreateRequestStatus(*revoked_request_id_, BfcpRequestStatus::kRevoked)
                            : CreateFloorStatus();
  message.version = state_.version != 0 ? state_.version : client_.version;
  message.conference_id = state_.conference_id;
  message.user_id = state_.user_id;
  if (client_.peer.is_tcp) {
    SendBytes(message.Encode());
    if (!std::exchange(revoked_request_id_, std::nullopt)) needs_floor_status_ = false;
    return notification_timer_.StartAfter({});
  }
  message.transaction_id = ++transaction_id_ | kServerTransactionBit;
  notification_ = std::move(message);
  transmission_count_ = 0;
  RetransmitNotification();
}

// After the last transmission, the next message, change or keep-alive starts a FloorStatus.
void FloorSession::RetransmitNotification() {
  if (transmission_count_ == kMaxTransmissionCount) {
    if (notification_->primitive != Primitive::kFloorStatus)
      unconfirmed_request_id_ = std::exchange(revoked_request_id_, std::nullopt);
    needs_floor_status_ = true;
    return notification_.reset();
  }
  if (CanSend()) SendBytes(notification_->Encode());
  retransmission_timer_.StartAfter(kRetransmissionInterval * (1 << transmission_count_++));
}

// Over TCP, it opens the connection to a client that accepts one.
void FloorSession::SendKeepAlive() {
  if (CanSend()) SendBytes(client_.peer.is_tcp ? ByteView() : ByteView(kKeepAlive));
  notification_timer_.StartAfter({});
}

bool FloorSession::CanSend() const {
  const BfcpPeer& peer = client_.peer;
  const bool has_signalled_address = peer.address.port != 0 && (!peer.is_tcp || client_.accepts_connection);
  return (learned_address_ || has_signalled_address) && callbacks_.is_serving();
}

void FloorSession::SendBytes(ByteView message) const {
  transport_.SendMessage({client_.peer.is_tcp, learned_address_.value_or(client_.peer.address)}, message,
                         /*may_connect=*/!learned_address_);
}

}  // namespace ronde
