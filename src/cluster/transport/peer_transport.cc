#include "cluster/transport/peer_transport.h"

#include <algorithm>

namespace ronde {
namespace {

// At a monitor's rate limit, this passes a keyframe of 1 MB.
constexpr TimeDelta kMaxForwardingBurst = 50ms;
// Most links of a large cluster carry a message every few seconds or less. Deriving their keys takes 3 us.
constexpr TimeDelta kIdleCheckInterval = 5s;
constexpr TimeDelta kMemoryReleaseDelay = 1500ms;

// Up to 31 links, probes repeat at their shortest intervals. With more, their total rate stays the same until
// the interval of a search for an indirect route reaches 2 s.
constexpr size_t kLinksPerRetryScale = 16;
constexpr size_t kMaxRetryScale = 20;

}  // namespace

PeerTransport::PeerTransport(Scheduler& scheduler, DatagramSocket& socket, const KeyRing& cluster_key,
                             Counters& counters, Receiver receiver)
    : context_{scheduler, socket, cluster_key, {counters}},
      old_release_detector_(cluster_key),
      local_address_(socket.GetLocalAddress()),
      receiver_(std::make_shared<const Receiver>(std::move(receiver))),
      local_delivery_timer_(scheduler,
                            [this] {
                              local_queue_size_ = 0;
                              DeliverMessages(local_address_, local_messages_);
                            }),
      idle_timer_(scheduler, [this] { RemoveIdleLinks(); }) {
  RONDE_CHECK(cluster_key.GetCurrentKey().size() >= AesGcm::kKeySize);
  context_.send_routing_record = std::bind_front(&PeerTransport::SendRoutingRecord, this);
  socket.SetReceiver([this](const SocketAddress& source, MutableByteView packet, Timestamp arrival_time) {
    ReceiveDatagram(source, packet, arrival_time);
  });
  idle_timer_.StartPeriodic(kIdleCheckInterval);
}

PeerTransport::~PeerTransport() { context_.socket.SetReceiver(nullptr); }

std::optional<ErrorCode> PeerTransport::SendMessage(const SocketAddress& destination, PriorityChannel channel,
                                                    std::shared_ptr<const Bytes> message) {
  if (message->size() >
      (channel == PriorityChannel::kUnreliable ? kMaxUnreliableMessageSize : kMaxPeerMessageSize)) {
    ++context_.counters.oversized_messages;
    return ErrorCode::kInvalidArgument;
  }
  if (!EnqueueMessage(destination, channel, std::move(message))) {
    ++context_.counters.queue_overflows;
    return ErrorCode::kUnavailable;
  }
  return std::nullopt;
}

bool PeerTransport::EnqueueMessage(const SocketAddress& destination, PriorityChannel channel,
                                   std::shared_ptr<const Bytes> message) {
  if (destination == local_address_) {
    if (local_queue_size_ + message->size() > GetChannelLimits(PriorityChannel::kBulk).queue_size)
      return false;
    local_queue_size_ += message->size();
    local_messages_.push_back({channel, *message});
    local_delivery_timer_.StartNoLaterThan(context_.scheduler.GetNow());
    return true;
  }
  PeerLink* link = FindLink(destination);
  return link != nullptr && link->EnqueueMessage(channel, std::move(message));
}

void PeerTransport::MarkAsRemote(const SocketAddress& address) {
  if (PeerLink* link = FindLink(address)) link->MarkAsRemote();
}

TimeDelta PeerTransport::GetRoundTrip(const SocketAddress& address) const {
  const auto link = links_.find(address);
  return link != links_.end() ? link->second->GetRoundTrip() : 0us;
}

std::vector<SocketAddress> PeerTransport::ListActiveRemotePeers() const {
  std::vector<std::pair<TimeDelta, SocketAddress>> peers;
  for (const auto& [address, link] : links_) {
    if (link->GetRoundTrip() > 0us && link->GetPath().IsDirectPathActive(context_.scheduler.GetNow()))
      peers.emplace_back(link->GetRoundTrip(), address);
  }
  std::ranges::sort(peers);
  std::vector<SocketAddress> addresses(peers.size());
  std::ranges::transform(peers, addresses.begin(), [](const auto& peer) { return peer.second; });
  return addresses;
}

PeerLink* PeerTransport::FindLink(const SocketAddress& address) {
  auto link = links_.find(address);
  if (link == links_.end()) {
    if (links_.size() >= kMaxPeerCount) return nullptr;
    link = links_.emplace(address, std::make_unique<PeerLink>(context_, address)).first;
    UpdateRetryScale();
  }
  return link->second.get();
}

void PeerTransport::SendRoutingRecord(const SocketAddress& neighbor, const RoutingRecord& record) {
  if (PeerLink* link = FindLink(neighbor)) link->SendRoutingRecord(record);
}

void PeerTransport::ProbeOldRelease(const SocketAddress& address) {
  context_.socket.SendDatagram(address, old_release_detector_.CreateProbe());
}

void PeerTransport::ReceiveDatagram(const SocketAddress& source, MutableByteView packet,
                                    Timestamp arrival_time) {
  const Timestamp now = context_.scheduler.GetNow();
  if (!packet.empty() && packet.front() == kOldPeerProtocolVersion) {
    ++context_.counters.invalid_packets;
    return old_release_detector_.HandlePacket(source, packet, now);
  }
  if (!essential_addresses_ || !stale_input_filter_.ShouldDrop(arrival_time, now) ||
      std::ranges::count(*essential_addresses_, source) > 0) {
    return HandlePacket(source, packet);
  }
  ++context_.counters.stale_packets;
  if (const auto link = links_.find(source); link != links_.end())
    link->second->GetPath().HandleDirectPacket(now);
}

void PeerTransport::HandlePacket(const SocketAddress& source, MutableByteView packet,
                                 const std::optional<SocketAddress>& indirect_route) {
  std::optional<RoutingRecord> routing_record;
  auto link = links_.find(source);
  if (link != links_.end()) {
    if (!link->second->HandlePacket(packet, received_messages_, routing_record)) return;
  } else if (links_.size() >= kMaxPeerCount) {
    ++context_.counters.queue_overflows;
    return;
  } else {
    auto new_link = std::make_unique<PeerLink>(context_, source);
    if (!new_link->HandlePacket(packet, received_messages_, routing_record)) return;
    link = links_.emplace(source, std::move(new_link)).first;
    UpdateRetryScale();
  }
  PathSelector& path = link->second->GetPath();
  const Timestamp now = context_.scheduler.GetNow();
  indirect_route ? path.HandleIndirectRoutePacket(*indirect_route, now) : path.HandleDirectPacket(now);
  if (!received_messages_.empty()) return DeliverMessages(source, received_messages_);
  if (routing_record && !indirect_route) HandleRoutingRecord(source, *routing_record);
}

void PeerTransport::HandleRoutingRecord(const SocketAddress& neighbor, RoutingRecord record) {
  using Hop = RoutingRecord::Hop;
  using Operation = RoutingRecord::Operation;
  if (record.hop == Hop::kToIndirectRoute) {
    if (record.operation == Operation::kPacket && !AdmitForwardedPacket(record.packet.size())) return;
    return SendRoutingRecord(record.address,
                             {record.operation, Hop::kFromIndirectRoute, neighbor, record.packet});
  }
  const bool is_direct = record.hop == Hop::kDirect;
  const Timestamp now = context_.scheduler.GetNow();
  const auto link = links_.find(is_direct ? neighbor : record.address);
  if (record.operation == Operation::kProbe) {
    const bool is_heard = link != links_.end() && link->second->GetPath().HearsPeerDirectly(now);
    return SendRoutingRecord(neighbor, {is_heard ? Operation::kProbeReply : Operation::kUnheardProbeReply,
                                        is_direct ? Hop::kDirect : Hop::kToIndirectRoute, record.address});
  }
  if (record.operation == Operation::kPacket) {
    Bytes packet(record.packet.begin(), record.packet.end());
    return HandlePacket(record.address, packet, neighbor);
  }
  if (link == links_.end()) return;
  PathSelector& path = link->second->GetPath();
  is_direct ? path.HandleDirectReply(now)
            : path.HandleIndirectRouteReply(neighbor, record.operation == Operation::kProbeReply, now);
}

bool PeerTransport::AdmitForwardedPacket(size_t size) {
  if (max_forwarded_bytes_per_second_) {
    const Timestamp now = context_.scheduler.GetNow();
    if (forwarding_conforming_time_ > now + kMaxForwardingBurst) {
      ++context_.counters.rate_limited_packets;
      return false;
    }
    forwarding_conforming_time_ =
        std::max(forwarding_conforming_time_, now) +
        FromSeconds(static_cast<double>(size) / static_cast<double>(*max_forwarded_bytes_per_second_));
  }
  ++context_.counters.forwarded_packets;
  return true;
}

void PeerTransport::DeliverMessages(SocketAddress source, std::vector<ReceivedMessage>& queue) {
  const std::shared_ptr<const Receiver> receiver = receiver_;
  std::vector<ReceivedMessage> messages;
  messages.swap(queue);
  for (const ReceivedMessage& message : messages) {
    (*receiver)(source, message.channel, message.GetBytes());
    if (receiver.use_count() == 1) return;
  }
  // Keeps the capacity for the next packet.
  messages.clear();
  if (queue.empty()) messages.swap(queue);
}

void PeerTransport::RemoveIdleLinks() {
  const Timestamp now = context_.scheduler.GetNow();
  std::erase_if(links_, [now](const auto& entry) {
    PeerLink& link = *entry.second;
    link.ReleaseOldPackets();
    if (link.GetLastActivityTime() <= now - kMemoryReleaseDelay) link.ReleaseUnusedMemory();
    return link.GetLastActivityTime() <= now - kIdleTimeout;
  });
  UpdateRetryScale();
}

void PeerTransport::UpdateRetryScale() {
  context_.retry_scale =
      static_cast<int>(std::clamp<size_t>(links_.size() / kLinksPerRetryScale, 1, kMaxRetryScale));
}

}  // namespace ronde
