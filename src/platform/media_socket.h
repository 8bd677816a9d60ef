#pragma once

#include <vector>

#include "platform/socket_steering.h"
#include "platform/tcp_datagram_socket.h"

namespace ronde {

// Where a node receives media.
struct MediaAddresses {
  // The bound addresses: at most one of each IP version.
  std::vector<SocketAddress> local_addresses;
  // The address that one-to-one NAT maps to the local address of its IP version. Its port is unused.
  std::optional<SocketAddress> external_ip;
  bool enable_tcp = true;

  // Returns the ICE candidates, most preferred first: UDP before TCP, and external before local.
  std::vector<SocketAddress> ListCandidates() const;
};

// The UDP and ICE-TCP sockets of one thread, as one socket. The destination of a message selects the socket.
class MediaSocket final : public DatagramSocket {
 public:
  // `shares_port` is as in UdpSocketOptions.
  static Result<std::unique_ptr<MediaSocket>> Bind(EventLoop& loop, Counters& counters,
                                                   const MediaAddresses& addresses, bool shares_port = false);

  SocketAddress GetLocalAddress() const override { return local_address_; }
  void SetReceiver(Receiver receiver) override;
  void SetPrefetcher(const Prefetcher& prefetcher) override;
  // `destination` is the source of an earlier datagram.
  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override;

  // See `AttachSteeringRules`.
  bool SteerUdpSources(std::span<const SteeringRule> rules) const;
  TcpDatagramSocket& GetTcpSocket() { return tcp_socket_; }

 private:
  MediaSocket(EventLoop& loop, Counters& counters) : tcp_socket_(loop, counters) {}

  std::unique_ptr<DatagramSocket>& GetUdpSocket(const SocketAddress& address) {
    return address.IsIpv4() ? ipv4_socket_ : ipv6_socket_;
  }

  SocketAddress local_address_;
  std::unique_ptr<DatagramSocket> ipv4_socket_;
  std::unique_ptr<DatagramSocket> ipv6_socket_;
  TcpDatagramSocket tcp_socket_;
};

}  // namespace ronde
