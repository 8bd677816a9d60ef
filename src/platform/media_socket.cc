#include "platform/media_socket.h"

#include "platform/udp_socket.h"

namespace ronde {

std::vector<SocketAddress> MediaAddresses::ListCandidates() const {
  std::vector<SocketAddress> candidates;
  for (const bool is_tcp : {false, true}) {
    if (is_tcp && !enable_tcp) break;
    for (const SocketAddress& address : local_addresses) {
      // A client that takes only the first candidate, as FFmpeg does, needs the one that everybody reaches.
      if (external_ip && external_ip->IsIpv4() == address.IsIpv4() && external_ip->ip != address.ip)
        candidates.push_back({external_ip->ip, address.port, is_tcp});
      candidates.push_back({address.ip, address.port, is_tcp});
    }
  }
  return candidates;
}

Result<std::unique_ptr<MediaSocket>> MediaSocket::Bind(EventLoop& loop, Counters& counters,
                                                       const MediaAddresses& addresses, bool shares_port) {
  std::unique_ptr<MediaSocket> socket(new MediaSocket(loop, counters));
  socket->local_address_ = addresses.local_addresses.front();
  for (const SocketAddress& address : addresses.local_addresses) {
    auto udp_socket = CreateUdpSocket(loop, counters, address,
                                      {.enable_gro = true,
                                       .shares_port = shares_port,
                                       .probes_link = true,
                                       .leaves_epoll_while_busy = true,
                                       .avoids_fragmentation = true,
                                       .drops_stale_datagrams = true});
    if (!udp_socket) return udp_socket.GetError();
    RONDE_CHECK(socket->GetUdpSocket(address) == nullptr);
    socket->GetUdpSocket(address) = *std::move(udp_socket);
    if (!addresses.enable_tcp) continue;
    if (const Status status = socket->tcp_socket_.Listen(address, shares_port); !status)
      return status.GetError();
  }
  return socket;
}

void MediaSocket::SetReceiver(Receiver receiver) {
  if (ipv4_socket_) ipv4_socket_->SetReceiver(receiver);
  if (ipv6_socket_) ipv6_socket_->SetReceiver(receiver);
  tcp_socket_.SetReceiver(std::move(receiver));
}

void MediaSocket::SetPrefetcher(const Prefetcher& prefetcher) {
  if (ipv4_socket_) ipv4_socket_->SetPrefetcher(prefetcher);
  if (ipv6_socket_) ipv6_socket_->SetPrefetcher(prefetcher);
}

bool MediaSocket::SteerUdpSources(std::span<const SteeringRule> rules) const {
  const bool is_ipv4_complete = !ipv4_socket_ || SteerSources(*ipv4_socket_, rules);
  return (!ipv6_socket_ || SteerSources(*ipv6_socket_, rules)) && is_ipv4_complete;
}

MutableByteView MediaSocket::QueueMessage(const SocketAddress& destination, size_t size,
                                          size_t segment_size) {
  DatagramSocket& socket = destination.is_tcp ? tcp_socket_ : *GetUdpSocket(destination);
  return socket.QueueMessage(destination, size, segment_size);
}

}  // namespace ronde
