#include "cluster/membership/messenger.h"

#include <fmt/format.h>

#include "cluster/membership/remote_nodes.h"
#include "cluster/transport/peer_transport.h"

// A message is: kind:8 type_id:32 sender_node_id:32 sender_incarnation:64 [call_id:64] body
// Only one-way messages lack the call ID.

namespace ronde {
namespace {

// Room for the header and the fixed fields of a frame, or for a whole audio frame.
constexpr size_t kInitialMessageCapacity = 256;
// A search tries all nodes of a small cluster in one or two rounds. The limit bounds the links that a search
// for a dead node creates in a large one.
constexpr size_t kIndirectRoutesPerRound = 3;
constexpr size_t kMaxIndirectRouteCandidates = 12;
// Gives the nodes two rounds to answer first.
constexpr int kFirstFallbackRound = 2;
// For one remote node, whose lookup takes a round trip to a local monitor.
constexpr size_t kMaxUnresolvedMessageCount = 256;

void AppendCandidates(const std::vector<SocketAddress>& candidates, size_t search_round,
                      std::vector<SocketAddress>& output) {
  for (size_t offset = 0; offset < std::min(kIndirectRoutesPerRound, candidates.size()); ++offset)
    output.push_back(candidates[(search_round * kIndirectRoutesPerRound + offset) % candidates.size()]);
}

std::string FormatDestination(const Messenger::Destination& destination) {
  const auto* node_id = std::get_if<NodeId>(&destination);
  return node_id ? fmt::format("node_id={}", ToInteger(*node_id))
                 : "address=" + std::get<SocketAddress>(destination).ToString();
}

}  // namespace

Messenger::Messenger(Scheduler& scheduler, DatagramSocket& socket, const KeyRing& cluster_key,
                     Counters& counters)
    : scheduler_(scheduler),
      counters_(counters),
      control_message_count_(counters.GetCounter("messenger_control_messages_sent")),
      local_address_(socket.GetLocalAddress()),
      transport_(std::make_unique<PeerTransport>(scheduler, socket, cluster_key, counters,
                                                 std::bind_front(&Messenger::DispatchMessage, this))),
      // A response to an earlier process on this address must not match a call of this one.
      next_call_id_(scheduler.GenerateRandom()) {
  transport_->SetIndirectRouteSelector(std::bind_front(&Messenger::SelectIndirectRoutes, this));
}

Messenger::~Messenger() {
  for (const auto& [call_id, call] : pending_calls_) scheduler_.CancelTask(call.timeout_task);
}

Registration Messenger::AttachMembership(Membership& membership) {
  RONDE_CHECK(membership_ == nullptr);
  membership_ = &membership;
  const auto update_cluster_size = [this] { transport_->SetClusterSize(membership_->GetLiveNodes().size()); };
  update_cluster_size();
  membership_observer_ =
      membership.AddObserver({.on_node_revoked = [this](const NodeIdentity& node) { FailCallsToNode(node); },
                              .on_view_changed = update_cluster_size});
  return Registration(guard_.Bind([this] {
    membership_ = nullptr;
    membership_observer_ = {};
  }));
}

void Messenger::ProbeOldRelease(const SocketAddress& address) { transport_->ProbeOldRelease(address); }

bool Messenger::RunsOldRelease(const SocketAddress& address) const {
  return transport_->RunsOldRelease(address);
}

uint64_t Messenger::GetBytesSent() const { return counters_.GetCounter("peer_bytes_sent"); }

TimeDelta Messenger::GetCongestionDelay() const { return transport_->GetCongestionDelay(); }

bool Messenger::IsNetworkCongested() const { return transport_->IsNetworkCongested(); }

std::shared_ptr<Bytes> Messenger::EncodeHeader(Kind kind, uint32_t type_id, uint64_t call_id) const {
  const NodeIdentity self = membership_ ? membership_->GetSelf().identity : NodeIdentity{};
  auto encoded = std::make_shared<Bytes>();
  encoded->reserve(kInitialMessageCapacity);
  AppendBigEndian(*encoded, ToInteger(kind));
  AppendBigEndian(*encoded, type_id);
  AppendBigEndian(*encoded, ToInteger(self.id));
  AppendBigEndian(*encoded, ToInteger(self.incarnation));
  if (kind != Kind::kOneWay) AppendBigEndian(*encoded, call_id);
  return encoded;
}

std::optional<MessageSender> Messenger::ResolveNode(NodeId node_id) const {
  if (!membership_) return std::nullopt;
  const NodeIdentity& self = membership_->GetSelf().identity;
  if (node_id == self.id) return MessageSender{self, local_address_};
  if (bool is_pending = false; membership_->IsRemote(node_id))
    return membership_->GetRemoteNodes()->ResolveNode(node_id, is_pending);
  const NodeRecord* listed = membership_->FindNode(node_id);
  const auto unlisted = unlisted_nodes_.find(node_id);
  if (unlisted != unlisted_nodes_.end() && !membership_->IsRevoked(unlisted->second) &&
      (!listed || listed->identity.incarnation < unlisted->second.incarnation)) {
    return unlisted->second;
  }
  if (!listed) return std::nullopt;
  return MessageSender{listed->identity, listed->peer_address};
}

// Each node tries its successors in the order of node IDs, which spreads the indirect routes over the
// cluster.
std::vector<SocketAddress> Messenger::SelectIndirectRoutes(const SocketAddress& peer,
                                                           int search_round) const {
  if (!membership_) return {};
  const std::vector<NodeRecord>& nodes = membership_->GetLiveNodes();
  const bool is_remote = FindRoundTrip(peer).has_value();
  if (!is_remote && std::ranges::find(nodes, peer, &NodeRecord::peer_address) == nodes.end()) return {};
  const size_t self_index =
      std::ranges::find(nodes, local_address_, &NodeRecord::peer_address) - nodes.begin();
  std::vector<SocketAddress> candidates;
  for (size_t offset = 1; offset < nodes.size() && candidates.size() < kMaxIndirectRouteCandidates;
       ++offset) {
    const SocketAddress& address = nodes[(self_index + offset) % nodes.size()].peer_address;
    if (address != peer) candidates.push_back(address);
  }
  std::vector<SocketAddress> indirect_routes;
  AppendCandidates(candidates, search_round, indirect_routes);
  if (!is_remote && search_round >= kFirstFallbackRound)
    AppendCandidates(fallback_indirect_routes_, search_round + self_index, indirect_routes);
  // If the whole link between two cells has failed, only a node of a third one reaches both.
  if (is_remote && search_round >= kFirstFallbackRound)
    AppendCandidates(transport_->ListActiveRemotePeers(), search_round - kFirstFallbackRound,
                     indirect_routes);
  return indirect_routes;
}

void Messenger::SetMonitorAddresses(std::vector<SocketAddress> addresses) {
  transport_->DropStalePacketsExceptFrom(addresses);
  fallback_indirect_routes_ = std::move(addresses);
}

void Messenger::LimitForwarding(size_t max_bytes_per_second) {
  transport_->LimitForwarding(max_bytes_per_second);
}

void Messenger::MarkAsRemote(const SocketAddress& address) { transport_->MarkAsRemote(address); }

std::optional<TimeDelta> Messenger::FindRoundTrip(const SocketAddress& address) const {
  const TimeDelta round_trip = transport_->GetRoundTrip(address);
  return round_trip > 0us ? std::optional(round_trip) : std::nullopt;
}

std::optional<ErrorCode> Messenger::SendToRemoteNode(NodeId node_id, PriorityChannel channel,
                                                     EncodedMessage message) {
  bool is_pending = false;
  const std::optional<MessageSender> node = membership_->GetRemoteNodes()->ResolveNode(node_id, is_pending);
  if (node && !unresolved_messages_.contains(node_id)) {
    transport_->MarkAsRemote(node->address);
    return transport_->SendMessage(node->address, channel, std::move(message));
  }
  if (!node && !is_pending) {
    counters_.Increment("messenger_unknown_destinations");
    return ErrorCode::kNotFound;
  }
  std::vector<UnresolvedMessage>& messages = unresolved_messages_[node_id];
  if (messages.size() == kMaxUnresolvedMessageCount) return ErrorCode::kUnavailable;
  messages.push_back({channel, std::move(message), scheduler_.GetNow() + kControlChannelLifetime});
  return std::nullopt;
}

void Messenger::SendUnresolvedMessages() {
  for (auto& [node_id, messages] : std::exchange(unresolved_messages_, {})) {
    bool is_pending = false;
    const bool is_waiting = !membership_->GetRemoteNodes()->ResolveNode(node_id, is_pending) && is_pending;
    for (UnresolvedMessage& entry : messages) {
      if (entry.expiry_time <= scheduler_.GetNow()) continue;
      if (is_waiting) {
        unresolved_messages_[node_id].push_back(std::move(entry));
      } else {
        SendToRemoteNode(node_id, entry.channel, std::move(entry.message));
      }
    }
  }
}

void Messenger::CacheSenderAddress(const MessageSender& sender) {
  if (membership_ && sender.incarnation != Incarnation{} && membership_->IsRemote(sender.id)) {
    transport_->MarkAsRemote(sender.address);
    return membership_->GetRemoteNodes()->HandleSender(sender);
  }
  if (!membership_ || sender.incarnation == Incarnation{} || membership_->IsLive(sender) ||
      membership_->IsRevoked(sender)) {
    return;
  }
  std::erase_if(unlisted_nodes_, [this](const auto& entry) {
    return membership_->IsLive(entry.second) || membership_->IsRevoked(entry.second);
  });
  MessageSender& known = unlisted_nodes_[sender.id];
  if (known.incarnation < sender.incarnation) known = sender;
}

std::optional<ErrorCode> Messenger::SendEncoded(const Destination& destination, PriorityChannel channel,
                                                EncodedMessage message) {
  if (channel == PriorityChannel::kControl || channel == PriorityChannel::kUnreliable)
    ++control_message_count_;
  if (const auto* address = std::get_if<SocketAddress>(&destination)) {
    return transport_->SendMessage(*address, channel, std::move(message));
  }
  if (membership_ && membership_->IsRemote(std::get<NodeId>(destination)))
    return SendToRemoteNode(std::get<NodeId>(destination), channel, std::move(message));
  if (const std::optional<MessageSender> node = ResolveNode(std::get<NodeId>(destination))) {
    return transport_->SendMessage(node->address, channel, std::move(message));
  }
  counters_.Increment("messenger_unknown_destinations");
  return ErrorCode::kNotFound;
}

void Messenger::SendResponse(const SocketAddress& address, PriorityChannel channel, uint64_t call_id,
                             EncodedMessage response) {
  const size_t size = response->size();
  if (SendEncoded(address, channel, std::move(response)) != ErrorCode::kInvalidArgument) return;
  const Error error{ErrorCode::kInvalidArgument,
                    fmt::format("response size={} exceeds the message size limit of its channel", size)};
  SendEncoded(address, channel, Encode(Kind::kError, 0, call_id, error));
}

void Messenger::StartCall(const Destination& destination, const MessageType& type, uint64_t call_id,
                          EncodedMessage request, TimeDelta timeout, BodyCallback callback) {
  PendingCall& call = pending_calls_[call_id];
  call.destination = destination;
  call.type_name = type.name;
  call.callback = std::move(callback);
  if (const auto* node_id = std::get_if<NodeId>(&destination)) call.callee = ResolveNode(*node_id);

  const size_t size = request->size();
  const std::optional<ErrorCode> failure = SendEncoded(destination, type.channel, std::move(request));
  if (!failure) {
    call.timeout_task = scheduler_.ScheduleTask(scheduler_.GetNow() + timeout, [this, call_id, timeout] {
      FinishCall(call_id, pending_calls_.at(call_id).MakeError(
                              ErrorCode::kTimeout,
                              fmt::format("no response within timeout_ms={}", ToMilliseconds(timeout))));
    });
  } else if (failure == ErrorCode::kInvalidArgument) {
    FailCall(call_id, *failure,
             fmt::format("request size={} exceeds the message size limit of its channel", size));
  } else {
    FailCall(call_id, ErrorCode::kUnavailable,
             failure == ErrorCode::kNotFound ? "the node is not live" : "the send queue is full");
  }
}

Error Messenger::PendingCall::MakeError(ErrorCode code, std::string_view cause) const {
  return {code, fmt::format("call {} to {} failed: {}", type_name, FormatDestination(destination), cause)};
}

void Messenger::FailCall(uint64_t call_id, ErrorCode code, std::string_view cause) {
  PendingCall& call = pending_calls_.at(call_id);
  if (call.timeout_task != TaskId{}) scheduler_.CancelTask(call.timeout_task);
  call.timeout_task = scheduler_.ScheduleTask(
      scheduler_.GetNow(),
      [this, call_id, error = call.MakeError(code, cause)] { FinishCall(call_id, error); });
}

void Messenger::FinishCall(uint64_t call_id, const Result<ByteView>& body) {
  const auto call = pending_calls_.extract(call_id);
  if (call.empty()) return counters_.Increment("messenger_late_responses");
  scheduler_.CancelTask(call.mapped().timeout_task);
  call.mapped().callback(body);
}

void Messenger::FailCallsToNode(const NodeIdentity& node) {
  for (const auto& [call_id, call] : pending_calls_) {
    // A request that has waited for the lookup of a remote node has no callee.
    const bool is_unresolved = !call.callee && call.destination == Destination(node.id) &&
                               membership_->IsRemote(node.id) && !ResolveNode(node.id);
    if (call.callee == node || is_unresolved)
      FailCall(call_id, ErrorCode::kUnavailable, "the node was revoked");
  }
}

Registration Messenger::AddHandler(const MessageType& type, Handler handler) {
  const bool is_type_unique =
      handlers_.emplace(type.id, std::make_shared<Handler>(std::move(handler))).second;
  RONDE_CHECK(is_type_unique);
  return Registration(guard_.Bind([this, type_id = type.id] { handlers_.erase(type_id); }));
}

void Messenger::DispatchMessage(const SocketAddress& source, PriorityChannel channel, ByteView message) {
  ByteReader reader(message);
  const auto kind = static_cast<Kind>(reader.ReadInteger<uint8_t>());
  const auto type_id = reader.ReadInteger<uint32_t>();
  const MessageSender sender{
      {NodeId{reader.ReadInteger<uint32_t>()}, Incarnation{reader.ReadInteger<uint64_t>()}}, source};
  const uint64_t call_id = kind == Kind::kOneWay ? 0 : reader.ReadInteger<uint64_t>();
  if (reader.HasFailed() || kind > Kind::kError) return counters_.Increment("messenger_malformed_messages");
  const ByteView body = reader.GetRemaining();
  CacheSenderAddress(sender);

  if (kind == Kind::kResponse) return FinishCall(call_id, body);
  if (kind == Kind::kError) {
    Error error;
    if (!serialization::ReadMessage(body, error))
      error = {ErrorCode::kDataCorrupted, "the error response is malformed"};
    return FinishCall(call_id, std::move(error));
  }

  Error error;
  if (const auto entry = handlers_.find(type_id); entry == handlers_.end()) {
    counters_.Increment("messenger_unhandled_messages");
    error = {ErrorCode::kUnavailable, "the receiver has no handler for the request"};
  } else {
    // The copy outlives the handler's registration.
    const std::shared_ptr<const Handler> handler = entry->second;
    if ((*handler)(sender, call_id, body)) return;
    counters_.Increment("messenger_malformed_messages");
    error = {ErrorCode::kDataCorrupted, "the receiver cannot decode the request"};
  }
  if (kind == Kind::kRequest) SendResponse(source, channel, call_id, Encode(Kind::kError, 0, call_id, error));
}

}  // namespace ronde
