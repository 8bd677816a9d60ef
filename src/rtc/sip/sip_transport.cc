#include "rtc/sip/sip_transport.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// Indexed by SipProtocol.
constexpr std::array<std::string_view, 3> kViaNames = {"UDP", "TCP", "TLS"};
constexpr std::array<std::string_view, 3> kUriParameters = {"", ";transport=tcp", ";transport=tls"};

}  // namespace

SipTransport::SipTransport(const Listeners& listeners, Counters& counters, Receiver receiver)
    : listeners_(listeners), counters_(counters), receiver_(std::move(receiver)) {
  if (listeners.udp != nullptr) {
    listeners.udp->SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp) {
      ReceiveText(AsText(datagram), {SipProtocol::kUdp, source});
    });
  }
  for (const SipProtocol protocol : {SipProtocol::kTcp, SipProtocol::kTls}) {
    if (MessageStreams* streams = GetStreams(protocol)) {
      streams->SetReceiver([this, protocol](const SocketAddress& source, std::string_view text) {
        ReceiveText(text, {protocol, source});
      });
    }
  }
}

SipTransport::~SipTransport() {
  if (listeners_.udp != nullptr) listeners_.udp->SetReceiver(nullptr);
  for (MessageStreams* streams : {listeners_.tcp, listeners_.tls}) {
    if (streams != nullptr) streams->SetReceiver(nullptr);
  }
}

void SipTransport::SendText(const SipPeer& peer, const std::string& text) const {
  if (MessageStreams* streams = GetStreams(peer.protocol)) {
    streams->SendMessage(peer.address, peer.listening_port, text);
  } else if (peer.protocol == SipProtocol::kUdp && listeners_.udp != nullptr &&
             text.size() <= DatagramSocket::kMaxMessageSize) {
    listeners_.udp->SendDatagram(peer.address, AsBytes(text));
  }
}

std::string SipTransport::FormatVia(SipProtocol protocol, std::string_view branch) const {
  return fmt::format("SIP/2.0/{} {};rport;branch={}", kViaNames[static_cast<size_t>(protocol)],
                     GetLocalAddress(protocol).ToString(), branch);
}

SipUri SipTransport::CreateContact(SipProtocol protocol, std::string_view user) const {
  return {fmt::format("sip:{}@{}{}", user, GetLocalAddress(protocol).ToString(),
                      kUriParameters[static_cast<size_t>(protocol)])};
}

const SocketAddress& SipTransport::GetLocalAddress(SipProtocol protocol) const {
  return protocol == SipProtocol::kTls ? listeners_.tls_address : listeners_.address;
}

MessageStreams* SipTransport::GetStreams(SipProtocol protocol) const {
  if (protocol == SipProtocol::kUdp) return nullptr;
  return protocol == SipProtocol::kTcp ? listeners_.tcp : listeners_.tls;
}

void SipTransport::ReceiveText(std::string_view text, const SipPeer& peer) {
  // Blank lines are keep-alives, and may precede a message (RFC 3261, section 7.5).
  const size_t start = text.find_first_not_of("\r\n");
  if (start == std::string_view::npos) return;
  const Result<SipMessage> message = SipMessage::Parse(text.substr(start), peer.address);
  if (message) return receiver_(*message, peer);
  counters_.Increment("sip_malformed_messages");
  spdlog::debug("message from address={} dropped: {}", peer.address.ToString(), message.GetError().message);
}

}  // namespace ronde
