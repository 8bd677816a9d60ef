#pragma once

#include "io/rtp_port_range.h"
#include "sip/sip_transport.h"

namespace ronde {

// What a node needs from its machine to serve SIP. RTP is announced at the IP address of `listeners.address`.
struct RoomNetwork {
  SipTransport::Listeners listeners;
  RtpPortRange rtp_ports;
  // Fails if the port is in use.
  std::function<Result<std::unique_ptr<DatagramSocket>>(uint16_t port)> bind_rtp_port;
};

}  // namespace ronde
