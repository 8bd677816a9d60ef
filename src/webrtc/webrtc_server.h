#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "webrtc/dtls_context.h"
#include "webrtc/peer_connection.h"

namespace ronde {

// Serves any number of peer connections on one UDP socket, as an ICE-lite agent.
class WebRtcServer {
 public:
  struct AcceptedOffer {
    std::unique_ptr<PeerConnection> connection;
    std::string answer_sdp;
  };

  // Sets the receiver of `socket`. `announced_addresses` are the host candidates of each answer, most
  // preferred first; if it is empty, the socket's address is announced. The arguments must outlive the
  // server, and the server must outlive its connections.
  WebRtcServer(Scheduler& scheduler, DatagramSocket& socket, std::vector<SocketAddress> announced_addresses,
               Counters& counters);
  WebRtcServer(const WebRtcServer&) = delete;
  WebRtcServer& operator=(const WebRtcServer&) = delete;
  ~WebRtcServer();

  // A `sendonly` or `sendrecv` media section becomes a TrackDirection::kReceive track, and a `recvonly`
  // section a kSend track with one layer. Other sections, and those without Opus, VP8 or H.264, are rejected
  // in the answer. An unusable offer is kInvalidArgument with the cause. No callback runs during this call.
  Result<AcceptedOffer> AcceptOffer(std::string_view offer_sdp, PeerConnectionCallbacks callbacks);

  size_t GetConnectionCount() const { return connections_by_ufrag_.size(); }

 private:
  void ReceiveDatagram(const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time);
  PeerConnection* FindConnection(const SocketAddress& source, ByteView datagram);

  Scheduler& scheduler_;
  DatagramSocket& socket_;
  std::vector<SocketAddress> announced_addresses_;
  Counters& counters_;
  uint64_t& unroutable_datagram_count_;
  DtlsContext dtls_context_;
  std::unordered_map<std::string, PeerConnection*> connections_by_ufrag_;
  std::unordered_map<SocketAddress, PeerConnection*, SocketAddressHash> connections_by_address_;
};

}  // namespace ronde
