#include "rtc/sip/sip_transport.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// Indexed by SipProtocol.
constexpr std::array<std::string_view, 3> kViaNames = {"UDP", "TCP", "TLS"};
constexpr std::array<std::string_view, 3> kUriParameters = {"", ";transport=tcp", ";transport=tls"};

}  // namespace

SipTransport::SipTransport(const Listeners& listeners, Counters& counters, Receiver receiver,
                           const CloseHandler& on_closed)
    : listeners_(listeners), counters_(counters), receiver_(std::move(receiver)) {
  if (listeners.udp != nullptr) {
    listeners.udp->SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp time) {
      ReceiveText(AsText(datagram), {SipProtocol::kUdp, source}, time);
    });
  }
  for (const SipProtocol protocol : {SipProtocol::kTcp, SipProtocol::kTls}) {
    if (MessageStreams* streams = GetStreams(protocol)) {
      streams->SetReceiver([this, protocol](const SocketAddress& source, std::string_view text) {
        ReceiveText(text, {protocol, source});
      });
      streams->SetCloseHandler(
          [on_closed, protocol](const SocketAddress& address, std::string_view open_error) {
            on_closed({protocol, address}, open_error);
          });
    }
  }
}

SipTransport::~SipTransport() {
  if (listeners_.udp != nullptr) listeners_.udp->SetReceiver(nullptr);
  for (MessageStreams* streams : {listeners_.tcp, listeners_.tls}) {
    if (streams == nullptr) continue;
    streams->SetReceiver(nullptr);
    streams->SetCloseHandler(nullptr);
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

void SipTransport::SendResponseText(const SipPeer& peer,
                                    std::optional<SipMessage::ResponsePort> response_port,
                                    const std::string& text) const {
  if (peer.protocol != SipProtocol::kUdp || !response_port || response_port->port == peer.address.port ||
      response_port->port == 0)
    return SendText(peer, text);
  SipPeer via_peer = peer;
  via_peer.address.port = response_port->port;
  SendText(via_peer, text);
  // A NAT admits the response only at the source port.
  if (!response_port->is_certain) SendText(peer, text);
}

std::string SipTransport::FormatVia(SipProtocol protocol, std::string_view branch) const {
  return fmt::format("SIP/2.0/{} {};rport;branch={}", kViaNames[static_cast<size_t>(protocol)],
                     GetLocalAddress(protocol).ToString(), branch);
}

SipUri SipTransport::CreateContact(SipProtocol protocol, std::string_view user, bool is_secure) const {
  if (is_secure && listeners_.tls != nullptr)
    return {fmt::format("sips:{}@{}", user, listeners_.tls_address.ToString())};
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

void SipTransport::ReceiveText(std::string_view text, const SipPeer& peer,
                               std::optional<Timestamp> arrival_time) {
  // Blank lines are keep-alives, and may precede a message (RFC 3261, section 7.5).
  const size_t start = text.find_first_not_of("\r\n");
  if (start == std::string_view::npos) return AnswerKeepAlive(text, peer);
  Result<SipMessage> message = SipMessage::Parse(text.substr(start), peer.address);
  if (message) message->arrival_time = arrival_time;
  if (message && !message->defect) return receiver_(*message, peer);
  counters_.Increment("sip_malformed_messages");
  if (!message)
    return spdlog::debug("message from address={} dropped: {}", peer.address.ToString(),
                         message.GetError().message);
  if (message->method == "ACK") return;
  SipMessage response = CreateSipResponse(*message, message->defect->status, "invalid");
  response.AddWarning(message->defect->cause);
  SendResponseText(peer, response.response_port, response.ToString());
}

// RFC 5626, section 4.4.1: a client closes a connection on which a double CRLF gets no CRLF.
void SipTransport::AnswerKeepAlive(std::string_view text, const SipPeer& peer) const {
  if (peer.protocol != SipProtocol::kUdp && text == kSipPing) SendText(peer, "\r\n");
}

}  // namespace ronde
