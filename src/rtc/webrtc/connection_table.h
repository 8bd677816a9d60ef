#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <unordered_map>

#include "rtc/webrtc/send_queue.h"
#include "rtc/webrtc/webrtc_transport.h"

namespace ronde {

// The peer connections of one socket and thread. Routes a STUN request by its username, and any other
// datagram by a source address that a STUN check has validated.
class ConnectionTable {
 public:
  // Runs when an address gains or loses its route.
  using RouteObserver = std::function<void(const SocketAddress& address, bool is_routed)>;

  // The table must outlive its connections. It sets the prefetcher of the socket.
  explicit ConnectionTable(PeerConnection::Environment environment, RouteObserver on_route_changed = nullptr);
  ConnectionTable(const ConnectionTable&) = delete;
  ConnectionTable& operator=(const ConnectionTable&) = delete;
  ~ConnectionTable();

  std::unique_ptr<PeerConnection> CreateConnection(AnsweredOffer offer, PeerConnectionCallbacks callbacks);
  // Returns false, and leaves `datagram` unchanged, if it belongs to no connection.
  bool DeliverDatagram(const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time);

  // For an address that a connection of another table has validated. The observer does not run.
  void RemoveRoute(const SocketAddress& address) { connections_by_address_.erase(address); }

  SendQueue& GetSendQueue() { return send_queue_; }
  size_t GetConnectionCount() const { return connections_by_ufrag_.size(); }

 private:
  void PrefetchConnections(std::span<const DatagramSocket::PendingDatagram> datagrams) const;
  PeerConnection* FindConnection(const SocketAddress& source, ByteView datagram);

  PeerConnection::Environment environment_;
  SendQueue send_queue_;
  RouteObserver on_route_changed_;
  std::unordered_map<std::string, PeerConnection*> connections_by_ufrag_;
  boost::unordered_flat_map<SocketAddress, PeerConnection*, SocketAddressHash> connections_by_address_;
};

// Returns the local username fragment that `datagram` addresses, or nothing unless it is a STUN request.
std::optional<std::string> ReadRecipientUfrag(ByteView datagram);

}  // namespace ronde
