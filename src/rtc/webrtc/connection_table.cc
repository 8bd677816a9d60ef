#include "rtc/webrtc/connection_table.h"

#include <boost/container/small_vector.hpp>

#include "rtc/ice/datagram_kind.h"
#include "rtc/ice/ice_lite_agent.h"
#include "rtc/srtp/srtp_cipher.h"

namespace ronde {

std::optional<std::string> ReadRecipientUfrag(ByteView datagram) {
  if (ClassifyDatagram(datagram) != DatagramKind::kStun) return std::nullopt;
  const std::optional<StunMessage> message = StunMessage::Parse(datagram);
  if (!message || message->type == StunType::kBindingResponse) return std::nullopt;
  return std::string(message->recipient_ufrag);
}

ConnectionTable::ConnectionTable(PeerConnection::Environment environment, RouteObserver on_route_changed)
    : environment_(environment),
      send_queue_(environment.scheduler),
      on_route_changed_(std::move(on_route_changed)) {
  environment_.send_queue = &send_queue_;
  environment_.socket.SetPrefetcher(std::bind_front(&ConnectionTable::PrefetchConnections, this));
}

ConnectionTable::~ConnectionTable() {
  RONDE_CHECK(connections_by_ufrag_.empty());
  environment_.socket.SetPrefetcher(nullptr);
}

std::unique_ptr<PeerConnection> ConnectionTable::CreateConnection(AnsweredOffer offer,
                                                                  PeerConnectionCallbacks callbacks) {
  const auto [entry, is_new] = connections_by_ufrag_.emplace(offer.local_credentials.ufrag, nullptr);
  RONDE_CHECK(is_new);
  // The reference stays valid until the agent, as the last step of its destruction, erases the entry.
  PeerConnection*& connection = entry->second;
  const auto add_route = [this, &connection](const SocketAddress& address) {
    const bool is_new_route = connections_by_address_.insert_or_assign(address, connection).second;
    if (is_new_route && on_route_changed_) on_route_changed_(address, true);
  };
  const auto remove_route = [this, &connection](const SocketAddress& address) {
    // A newer connection may have taken the address over.
    const auto route = connections_by_address_.find(address);
    if (route == connections_by_address_.end() || route->second != connection) return;
    connections_by_address_.erase(route);
    if (on_route_changed_) on_route_changed_(address, false);
  };
  auto ice_agent =
      std::make_unique<IceLiteAgent>(environment_.socket, offer.local_credentials, offer.remote_credentials,
                                     IceLiteAgent::Callbacks{add_route, remove_route});
  ice_agent->SetRoute(Registration([this, ufrag = entry->first] { connections_by_ufrag_.erase(ufrag); }));
  auto owned_connection = std::make_unique<PeerConnection>(
      environment_, std::move(offer.session), std::move(ice_agent),
      PeerConnectionOptions{.estimates_bandwidth = true, .merges_keyframe_requests = true},
      std::move(callbacks));
  connection = owned_connection.get();
  return owned_connection;
}

bool ConnectionTable::DeliverDatagram(const SocketAddress& source, MutableByteView datagram,
                                      Timestamp arrival_time) {
  PeerConnection* const connection = FindConnection(source, datagram);
  if (connection != nullptr) connection->ReceiveDatagram(source, datagram, arrival_time);
  return connection != nullptr;
}

void ConnectionTable::PrefetchConnections(std::span<const DatagramSocket::PendingDatagram> datagrams) const {
  boost::container::small_vector<std::pair<const PeerConnection*, std::optional<uint32_t>>, 16> streams;
  for (const auto& [source, bytes] : datagrams) {
    const auto route = connections_by_address_.find(source);
    if (route == connections_by_address_.end() || bytes.size() < kSrtpFixedHeaderSize) continue;
    streams.emplace_back(route->second, ClassifyDatagram(bytes) == DatagramKind::kRtp
                                            ? std::optional(LoadBigEndian<uint32_t>(&bytes[kSrtpSsrcOffset]))
                                            : std::nullopt);
  }
  streams.erase(std::unique(streams.begin(), streams.end()), streams.end());
  for (int stage = 0; stage < PeerConnection::kInputPrefetchStageCount; ++stage) {
    for (const auto& [connection, ssrc] : streams) connection->PrefetchInput(ssrc, stage);
  }
}

PeerConnection* ConnectionTable::FindConnection(const SocketAddress& source, ByteView datagram) {
  if (const std::optional<std::string> ufrag = ReadRecipientUfrag(datagram)) {
    const auto route = connections_by_ufrag_.find(*ufrag);
    return route != connections_by_ufrag_.end() ? route->second : nullptr;
  }
  const auto route = connections_by_address_.find(source);
  return route != connections_by_address_.end() ? route->second : nullptr;
}

}  // namespace ronde
