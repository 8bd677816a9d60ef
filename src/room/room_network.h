#pragma once

#include "sip/sip_transport.h"

namespace ronde {

// What a node needs from its machine to serve SIP. RTP is announced at the IP address of `listeners.address`.
struct RoomNetwork {
  SipTransport::Listeners listeners;
  // A media section takes an even port for RTP and the next one for RTCP.
  uint16_t first_rtp_port = 10'000;
  uint16_t last_rtp_port = 19'999;
  // Fails if the port is in use.
  std::function<Result<std::unique_ptr<DatagramSocket>>(uint16_t port)> bind_rtp_port;
};

}  // namespace ronde
