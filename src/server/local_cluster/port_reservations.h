#pragma once

#include <vector>

#include "base/io/socket_address.h"
#include "platform/file_descriptor.h"

namespace ronde {

// Keeps other local clusters away from loopback ports without binding them, so that a port stays free while
// its process is down. A reservation is an abstract Unix socket, which the kernel releases at exit.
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
