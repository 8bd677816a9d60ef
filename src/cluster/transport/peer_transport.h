#pragma once

#include <functional>
#include <unordered_map>

#include "base/io/stale_input_filter.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "cluster/transport/old_release_detector.h"
#include "cluster/transport/peer_link.h"

namespace ronde {

// Authenticated, encrypted messages between the processes of a cluster, on one UDP socket. The state for
// a remote address is created by the first message in either direction and removed when it is idle.
class PeerTransport {
 public:
  // `message` is valid during the call. The receiver may send, and may destroy the transport.
  using Receiver =
      std::function<void(const SocketAddress& source, PriorityChannel channel, ByteView message)>;

  static constexpr size_t kMaxPeerCount = 8192;
  // Longer than every channel's lifetime, so that a message cannot be delivered to two successive links.
  static constexpr TimeDelta kIdleTimeout = 60s;

  PeerTransport(Scheduler& scheduler, DatagramSocket& socket, const KeyRing& cluster_key, Counters& counters,
                Receiver receiver);
  ~PeerTransport();

  // Fails with kInvalidArgument if the message is too large, and with kUnavailable if a queue is full. A
  // message to the socket's own address bypasses the network.
  std::optional<ErrorCode> SendMessage(const SocketAddress& destination, PriorityChannel channel,
                                       std::shared_ptr<const Bytes> message);

  // See `PeerLink::MarkAsRemote`. The mark ends with the link, so repeat it with each message.
  void MarkAsRemote(const SocketAddress& address);
  // Zero unless `address` has that mark.
  TimeDelta GetRoundTrip(const SocketAddress& address) const;
  // Returns the addresses with that mark whose direct paths are active, nearest first.
  std::vector<SocketAddress> ListActiveRemotePeers() const;

  // Without a selector, this process searches for no indirect routes, but follows and serves those of others.
  void SetIndirectRouteSelector(PeerContext::IndirectRouteSelector selector) {
    context_.select_indirect_routes = std::move(selector);
  }

  // Limits the packets that this process passes on as an indirect route. The excess is dropped.
  void LimitForwarding(size_t max_bytes_per_second) {
    max_forwarded_bytes_per_second_ = max_bytes_per_second;
  }

  // While this process cannot keep up, it drops the packets that have waited, except those from `addresses`.
  void DropStalePacketsExceptFrom(std::vector<SocketAddress> addresses) {
    essential_addresses_ = std::move(addresses);
  }

  // See OldReleaseDetector.
  void ProbeOldRelease(const SocketAddress& address);
  bool RunsOldRelease(const SocketAddress& address) const {
    return old_release_detector_.RunsOldRelease(address, context_.scheduler.GetNow());
  }

  // See CongestionDetector.
  void SetClusterSize(size_t node_count) { context_.congestion.SetClusterSize(node_count); }
  TimeDelta GetCongestionDelay() const { return context_.congestion.GetDelay(context_.scheduler.GetNow()); }
  bool IsNetworkCongested() const { return context_.congestion.IsSevere(context_.scheduler.GetNow()); }
  size_t GetPeerCount() const { return links_.size(); }

 private:
  bool EnqueueMessage(const SocketAddress& destination, PriorityChannel channel,
                      std::shared_ptr<const Bytes> message);
  // Creates the link if there is none. Returns null at the limit of peers.
  PeerLink* FindLink(const SocketAddress& address);
  void SendRoutingRecord(const SocketAddress& neighbor, const RoutingRecord& record);
  void ReceiveDatagram(const SocketAddress& source, MutableByteView packet, Timestamp arrival_time);
  void HandlePacket(const SocketAddress& source, MutableByteView packet,
                    const std::optional<SocketAddress>& indirect_route = {});
  void HandleRoutingRecord(const SocketAddress& neighbor, RoutingRecord record);
  bool AdmitForwardedPacket(size_t size);
  void DeliverMessages(SocketAddress source, std::vector<ReceivedMessage>& queue);
  void RemoveIdleLinks();
  void UpdateRetryScale();

  PeerContext context_;
  OldReleaseDetector old_release_detector_;
  const SocketAddress local_address_;
  // Shared with a running delivery, which detects the transport's destruction by the reference count.
  const std::shared_ptr<const Receiver> receiver_;
  std::unordered_map<SocketAddress, std::unique_ptr<PeerLink>, SocketAddressHash> links_;
  std::vector<ReceivedMessage> received_messages_;
  std::vector<ReceivedMessage> local_messages_;
  size_t local_queue_size_ = 0;
  std::optional<size_t> max_forwarded_bytes_per_second_;
  // When the packets forwarded so far conform to that rate.
  Timestamp forwarding_conforming_time_;
  std::optional<std::vector<SocketAddress>> essential_addresses_;
  StaleInputFilter stale_input_filter_;
  Timer local_delivery_timer_;
  Timer idle_timer_;
};

}  // namespace ronde
