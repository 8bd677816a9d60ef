#include "webrtc/webrtc_server.h"

#include "ice/datagram_kind.h"
#include "ice/ice_lite_agent.h"
#include "sdp/sdp_document.h"
#include "webrtc/negotiation.h"

namespace ronde {

WebRtcServer::WebRtcServer(Scheduler& scheduler, DatagramSocket& socket,
                           std::vector<SocketAddress> announced_addresses, Counters& counters)
    : scheduler_(scheduler),
      socket_(socket),
      announced_addresses_(std::move(announced_addresses)),
      counters_(counters),
      unroutable_datagram_count_(counters.GetCounter("webrtc_unroutable_datagrams")) {
  if (announced_addresses_.empty()) announced_addresses_.push_back(socket.GetLocalAddress());
  socket_.SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time) {
    ReceiveDatagram(source, datagram, arrival_time);
  });
}

WebRtcServer::~WebRtcServer() {
  RONDE_CHECK(connections_by_ufrag_.empty());
  socket_.SetReceiver(nullptr);
}

Result<WebRtcServer::AcceptedOffer> WebRtcServer::AcceptOffer(std::string_view offer_sdp,
                                                              PeerConnectionCallbacks callbacks) {
  const Result<SessionDescription> offer = ParseSessionDescription(offer_sdp);
  if (!offer) return offer.GetError();
  if (offer->is_ice_lite) return MakeSdpError("the offer has a=ice-lite, but the client must run full ICE");

  SessionDescription answer{.ice_credentials = IceCredentials::Generate(),
                            .is_ice_lite = true,
                            .candidates = announced_addresses_,
                            .fingerprint = dtls_context_.GetFingerprint()};
  NegotiatedSession session = NegotiateOffer(*offer, answer, scheduler_);
  std::string answer_sdp = WriteSessionDescription(answer, session.rtp_parameters.cname);

  const auto [entry, is_new] = connections_by_ufrag_.emplace(answer.ice_credentials.ufrag, nullptr);
  RONDE_CHECK(is_new);
  // The reference stays valid until the agent, as the last step of its destruction, erases the entry.
  PeerConnection*& connection = entry->second;
  auto ice_agent = std::make_unique<IceLiteAgent>(
      socket_, answer.ice_credentials, offer->ice_credentials.ufrag,
      IceLiteAgent::Callbacks{.on_address_validated =
                                  [this, &connection](const SocketAddress& address) {
                                    connections_by_address_[address] = connection;
                                  },
                              .on_address_released =
                                  [this, &connection](const SocketAddress& address) {
                                    // A newer connection may have taken the address over.
                                    const auto route = connections_by_address_.find(address);
                                    if (route != connections_by_address_.end() &&
                                        route->second == connection) {
                                      connections_by_address_.erase(route);
                                    }
                                  }});
  ice_agent->SetRoute(Registration([this, ufrag = entry->first] { connections_by_ufrag_.erase(ufrag); }));

  auto owned_connection = std::make_unique<PeerConnection>(
      PeerConnection::Environment{scheduler_, socket_, dtls_context_, counters_}, std::move(session),
      std::move(ice_agent), PeerConnectionOptions{.estimates_bandwidth = true}, std::move(callbacks));
  connection = owned_connection.get();
  return AcceptedOffer{std::move(owned_connection), std::move(answer_sdp)};
}

void WebRtcServer::ReceiveDatagram(const SocketAddress& source, MutableByteView datagram,
                                   Timestamp arrival_time) {
  if (PeerConnection* const connection = FindConnection(source, datagram)) {
    connection->ReceiveDatagram(source, datagram, arrival_time);
  } else {
    ++unroutable_datagram_count_;
  }
}

PeerConnection* WebRtcServer::FindConnection(const SocketAddress& source, ByteView datagram) {
  if (ClassifyDatagram(datagram) != DatagramKind::kStun) {
    const auto route = connections_by_address_.find(source);
    return route != connections_by_address_.end() ? route->second : nullptr;
  }
  const std::optional<StunMessage> message = StunMessage::Parse(datagram);
  if (!message) return nullptr;
  const auto route = connections_by_ufrag_.find(std::string(message->recipient_ufrag));
  return route != connections_by_ufrag_.end() ? route->second : nullptr;
}

}  // namespace ronde
