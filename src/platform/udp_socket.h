#pragma once

#include <memory>

#include "base/counters.h"
#include "base/io/datagram_socket.h"
#include "platform/event_loop.h"
#include "platform/socket_steering.h"

namespace ronde {

struct UdpSocketOptions {
  // Receives a GSO message as one buffer, which cuts the kernel's cost per datagram on both sides.
  bool enable_gro = false;
  // See EventLoop::WatchReadable.
  bool is_polled = false;
  // Lets several sockets bind one address. The kernel assigns each remote address to one of them.
  bool shares_port = false;
  // Counts the sent bytes as those of the node's link, and observes that link's queue; see LinkProbe.
  bool probes_link = false;
  // Takes the socket out of the epoll set while nearly every iteration of the loop finds input. In that set,
  // the kernel takes two locks and calls back for each datagram that arrives or leaves.
  bool leaves_epoll_while_busy = false;
  // Until a datagram exceeds its path's MTU, the kernel generates no IPv4 identifiers, whose counters all
  // cores share.
  bool avoids_fragmentation = false;
  // While the thread cannot keep up, drops the datagrams that have waited, the large ones first.
  bool drops_stale_datagrams = false;
  // Drops what was queued before a pause of the process. A lease that was checked then may have ended since.
  bool drops_stale_output = false;
  // Of each direction. Without CAP_NET_ADMIN the kernel caps it at net.core.rmem_max and wmem_max.
  int kernel_buffer_size = 32 << 20;
};

// Binds `address`. The socket batches with recvmmsg and sendmmsg, and takes arrival times from the kernel.
// It counts udp_send_errors, udp_oversized_datagrams, udp_stale_datagrams, udp_stale_output_messages and
// udp_receive_overflows (kernel drops).
Result<std::unique_ptr<DatagramSocket>> CreateUdpSocket(EventLoop& loop, Counters& counters,
                                                        const SocketAddress& address,
                                                        const UdpSocketOptions& options = {});

// As `CreateUdpSocket`, for any thread. Call the result at most once, on the thread of `loop`.
Result<std::function<std::unique_ptr<DatagramSocket>()>> BindUdpSocket(EventLoop& loop, Counters& counters,
                                                                       const SocketAddress& address,
                                                                       const UdpSocketOptions& options);

// See `AttachSteeringRules`. `socket` is from `CreateUdpSocket`, with `shares_port`.
bool SteerSources(const DatagramSocket& socket, std::span<const SteeringRule> rules);

}  // namespace ronde
