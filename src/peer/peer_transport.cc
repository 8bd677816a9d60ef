#include "peer/peer_transport.h"

namespace ronde {

PeerTransport::PeerTransport(Scheduler& scheduler, DatagramSocket& socket, ByteView cluster_key,
                             Counters& counters, Receiver receiver)
    : context_{scheduler, socket, Bytes(cluster_key.begin(), cluster_key.end()), {counters}},
      local_address_(socket.GetLocalAddress()),
      receiver_(std::make_shared<const Receiver>(std::move(receiver))),
      local_delivery_timer_(scheduler,
                            [this] {
                              local_queue_size_ = 0;
                              DeliverMessages(local_address_, local_messages_);
                            }),
      idle_timer_(scheduler, [this] { RemoveIdleLinks(); }) {
  RONDE_CHECK(cluster_key.size() >= AesGcm::kKeySize);
  socket.SetReceiver([this](const SocketAddress& source, MutableByteView packet, Timestamp) {
    HandlePacket(source, packet);
  });
  idle_timer_.StartPeriodic(kIdleTimeout / 4);
}

PeerTransport::~PeerTransport() { context_.socket.SetReceiver(nullptr); }

std::optional<ErrorCode> PeerTransport::SendMessage(const SocketAddress& destination, Lane lane,
                                                    std::shared_ptr<const Bytes> message) {
  if (message->size() > (lane == Lane::kUnreliable ? kMaxUnreliableMessageSize : kMaxPeerMessageSize)) {
    ++context_.counters.oversized_messages;
    return ErrorCode::kInvalidArgument;
  }
  if (!EnqueueMessage(destination, lane, std::move(message))) {
    ++context_.counters.queue_overflows;
    return ErrorCode::kUnavailable;
  }
  return std::nullopt;
}

bool PeerTransport::EnqueueMessage(const SocketAddress& destination, Lane lane,
                                   std::shared_ptr<const Bytes> message) {
  if (destination == local_address_) {
    if (local_queue_size_ + message->size() > GetLaneLimits(Lane::kBulk).queue_size) return false;
    local_queue_size_ += message->size();
    local_messages_.push_back({lane, *message});
    local_delivery_timer_.StartNoLaterThan(context_.scheduler.GetNow());
    return true;
  }
  auto link = links_.find(destination);
  if (link == links_.end()) {
    if (links_.size() >= kMaxPeerCount) return false;
    link = links_.emplace(destination, std::make_unique<PeerLink>(context_, destination)).first;
  }
  return link->second->EnqueueMessage(lane, std::move(message));
}

void PeerTransport::HandlePacket(const SocketAddress& source, MutableByteView packet) {
  if (const auto link = links_.find(source); link != links_.end()) {
    link->second->HandlePacket(packet, received_messages_);
    if (!received_messages_.empty()) DeliverMessages(source, received_messages_);
  } else if (links_.size() >= kMaxPeerCount) {
    ++context_.counters.queue_overflows;
  } else if (auto new_link = std::make_unique<PeerLink>(context_, source);
             new_link->HandlePacket(packet, received_messages_)) {
    links_.emplace(source, std::move(new_link));
  }
}

void PeerTransport::DeliverMessages(SocketAddress source, std::vector<ReceivedMessage>& queue) {
  const std::shared_ptr<const Receiver> receiver = receiver_;
  std::vector<ReceivedMessage> messages;
  messages.swap(queue);
  for (const ReceivedMessage& message : messages) {
    (*receiver)(source, message.lane, message.GetBytes());
    if (receiver.use_count() == 1) return;
  }
  // Keeps the capacity for the next packet.
  messages.clear();
  if (queue.empty()) messages.swap(queue);
}

void PeerTransport::RemoveIdleLinks() {
  const Timestamp idle_time = context_.scheduler.GetNow() - kIdleTimeout;
  std::erase_if(links_, [&](const auto& entry) { return entry.second->GetLastActivityTime() <= idle_time; });
}

}  // namespace ronde
