#pragma once

#include "rtc/webrtc/connection_table.h"

namespace ronde {

// Serves any number of peer connections on one UDP socket, on the thread of its scheduler.
class WebRtcServer : public WebRtcTransport {
 public:
  struct AcceptedOffer {
    std::unique_ptr<PeerConnection> connection;
    std::string answer_sdp;
  };

  // Sets the receiver of `socket`. If `announced_addresses` is empty, the socket's address is announced. The
  // arguments must outlive the server.
  WebRtcServer(Scheduler& scheduler, DatagramSocket& socket, std::vector<SocketAddress> announced_addresses,
               Counters& counters);
  ~WebRtcServer() override { socket_.SetReceiver(nullptr); }

  std::unique_ptr<MediaConnection> CreateConnection(AnsweredOffer offer,
                                                    PeerConnectionCallbacks callbacks) override {
    return table_.CreateConnection(std::move(offer), std::move(callbacks));
  }
  // `AnswerOffer` and `CreateConnection` in one step.
  Result<AcceptedOffer> AcceptOffer(std::string_view offer_sdp, PeerConnectionCallbacks callbacks);

  // See SendQueue.
  void LimitBursts(DataRate rate) { table_.GetSendQueue().LimitBursts(std::make_shared<BurstLimiter>(rate)); }
  size_t GetConnectionCount() const { return table_.GetConnectionCount(); }

 private:
  DatagramSocket& socket_;
  ConnectionTable table_;
};

}  // namespace ronde
