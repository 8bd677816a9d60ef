#pragma once

#include <vector>

#include "base/io/socket_address.h"
#include "platform/file_descriptor.h"

namespace ronde {

// Keeps loopback ports free while their processes are down. An abstract Unix socket excludes other local
// clusters. A TCP socket that is bound and does not listen excludes outgoing connections, if the port is in
// the ephemeral range.
class PortReservations {
 public:
  // Fails if the port is reserved, or bound for TCP or UDP.
  Status ReserveAddress(const SocketAddress& address);
  // Reserves the lowest free port from `first_port` on.
  Result<SocketAddress> ReserveFreeAddress(uint16_t first_port);

 private:
  std::vector<FileDescriptor> reservations_;
};

}  // namespace ronde
