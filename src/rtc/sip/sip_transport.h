#pragma once

#include <functional>

#include "base/counters.h"
#include "base/io/datagram_socket.h"
#include "base/io/message_streams.h"
#include "rtc/sip/sip_message.h"

namespace ronde {

// Values are sent between nodes: append only.
enum class SipProtocol : uint8_t { kUdp, kTcp, kTls };

inline uint16_t GetDefaultPort(SipProtocol protocol) {
  return protocol == SipProtocol::kTls ? kDefaultSipTlsPort : kDefaultSipPort;
}

// The adjacent hop: a room system, or its proxy.
struct SipPeer {
  SipProtocol protocol = SipProtocol::kUdp;
  SocketAddress address;
  // Where the peer accepts a new TCP or TLS connection, or zero.
  uint16_t listening_port = 0;

  bool MayUseConnection(const SipPeer& connection) const {
    return connection.protocol == protocol &&
           (connection.address == address || connection.address == SocketAddress{address.ip, listening_port});
  }

  RONDE_SERIALIZE(protocol, address, listening_port)
};

// Parses and writes the messages of one SIP address.
class SipTransport {
 public:
  // A null transport is unavailable. The others must outlive this object.
  struct Listeners {
    DatagramSocket* udp = nullptr;
    MessageStreams* tcp = nullptr;
    MessageStreams* tls = nullptr;
    // As announced to peers.
    SocketAddress address;
    SocketAddress tls_address;
  };
  using Receiver = std::function<void(const SipMessage& message, const SipPeer& peer)>;
  // As in MessageStreams.
  using CloseHandler = std::function<void(const SipPeer& connection, std::string_view open_error)>;

  SipTransport(const Listeners& listeners, Counters& counters, Receiver receiver,
               const CloseHandler& on_closed);
  SipTransport(const SipTransport&) = delete;
  SipTransport& operator=(const SipTransport&) = delete;
  ~SipTransport();

  const Listeners& GetListeners() const { return listeners_; }
  void SendText(const SipPeer& peer, const std::string& text) const;
  // `peer` is the source of the request.
  void SendResponseText(const SipPeer& peer, std::optional<SipMessage::ResponsePort> response_port,
                        const std::string& text) const;
  std::string FormatVia(SipProtocol protocol, std::string_view branch) const;
  SipUri CreateContact(SipProtocol protocol, std::string_view user, bool is_secure) const;

 private:
  const SocketAddress& GetLocalAddress(SipProtocol protocol) const;
  MessageStreams* GetStreams(SipProtocol protocol) const;
  void AnswerKeepAlive(std::string_view text, const SipPeer& peer) const;
  void ReceiveText(std::string_view text, const SipPeer& peer, std::optional<Timestamp> arrival_time = {});

  const Listeners listeners_;
  Counters& counters_;
  const Receiver receiver_;
};

}  // namespace ronde
