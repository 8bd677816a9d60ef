#include "rtc/bfcp/bfcp_transport.h"

namespace ronde {

BfcpTransport::BfcpTransport(const Listeners& listeners, Counters& counters)
    : listeners_(listeners), counters_(counters) {
  if (listeners.udp != nullptr) {
    listeners.udp->SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp) {
      ReceiveMessage(datagram, {false, source});
    });
  }
  if (listeners.tcp == nullptr) return;
  listeners.tcp->SetReceiver([this](const SocketAddress& source, std::string_view message) {
    ReceiveMessage(AsBytes(message), {true, source});
  });
  listeners.tcp->SetCloseHandler([this](const SocketAddress& address, std::string_view /*open_error*/) {
    for (const auto& [ids, receiver] : receivers_) receiver->on_connection_closed(address);
  });
}

BfcpTransport::~BfcpTransport() {
  if (listeners_.udp != nullptr) listeners_.udp->SetReceiver(nullptr);
  if (listeners_.tcp == nullptr) return;
  listeners_.tcp->SetReceiver(nullptr);
  listeners_.tcp->SetCloseHandler(nullptr);
}

Registration BfcpTransport::AddReceiver(uint32_t conference_id, uint16_t user_id, Receiver receiver) {
  const std::pair ids(conference_id, user_id);
  const auto added = receivers_[ids] = std::make_shared<Receiver>(std::move(receiver));
  return Registration([this, ids, added] {
    if (const auto entry = receivers_.find(ids); entry != receivers_.end() && entry->second == added)
      receivers_.erase(entry);
  });
}

void BfcpTransport::SendMessage(const BfcpPeer& peer, ByteView message, bool may_connect) const {
  if (!peer.is_tcp) return listeners_.udp->SendDatagram(peer.address, message);
  listeners_.tcp->SendMessage(peer.address, may_connect ? peer.address.port : 0,
                              std::string(AsText(message)));
}

void BfcpTransport::ReceiveMessage(ByteView input, const BfcpPeer& source) {
  const Result<BfcpMessage> message = BfcpMessage::Parse(input);
  const auto entry = message ? receivers_.find({message->conference_id, message->user_id}) : receivers_.end();
  if (entry == receivers_.end()) return counters_.Increment("sip_foreign_bfcp_messages");
  entry->second->on_message(*message, source);
}

}  // namespace ronde
