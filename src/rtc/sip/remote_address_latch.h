#pragma once

#include <optional>
#include <set>

#include "base/io/datagram_socket.h"

namespace ronde {

// Decides where the packets of one socket go, and from where they are accepted (symmetric RTP, RFC 4961).
// The signalled address always wins. Behind a NAT it is private, so the source of the peer's packets replaces
// it. Another source replaces that one only after it has been silent, and only if it continues one of its
// streams or follows a new offer and answer: other rooms may be behind the same NAT.
class RemoteAddressLatch {
 public:
  enum class Trust : uint8_t {
    kNone,
    kPeerAddress,  // The packet comes from an IP address of the peer.
    kAuthenticated,
  };

  // Call for each offer and answer. Forgets the learned source if `address` has changed.
  void SetSignalledAddress(const SocketAddress& address, Timestamp now);
  bool AcceptSource(const SocketAddress& source, uint32_t ssrc, Trust trust, Timestamp now);
  // The port is zero if the address is unknown.
  const SocketAddress& GetAddress() const { return address_; }
  // Returns the signalled address while the peer sends from another port of that IP address. The peer either
  // receives there (RFC 3264, section 5.1), or is behind a NAT that has changed only the port.
  std::optional<SocketAddress> FindAlternativeAddress() const;

 private:
  bool CanLatch(const SocketAddress& source, uint32_t ssrc, Trust trust, Timestamp now) const;

  SocketAddress signalled_address_;
  SocketAddress address_;
  std::optional<Timestamp> last_receive_time_;
  // Those that were accepted since the last offer and answer.
  std::set<uint32_t> ssrcs_;
  // The source before the signalled address changed. Its late packets are refused until the given time.
  SocketAddress previous_address_;
  Timestamp previous_address_expiry_time_;
  int remaining_late_packet_count_ = 0;
  bool has_previous_stream_ = false;
  Timestamp restart_expiry_time_;
};

}  // namespace ronde
