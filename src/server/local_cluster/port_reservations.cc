#include "server/local_cluster/port_reservations.h"

#include <fmt/format.h>
#include <sys/un.h>

#include "platform/native_address.h"

namespace ronde {
namespace {

bool BindSocket(const FileDescriptor& descriptor, const SocketAddress& address) {
  const NativeAddress native = ToNativeAddress(address, AF_INET);
  return bind(descriptor.GetValue(), &native.generic, sizeof(native)) == 0;
}

}  // namespace

Status PortReservations::ReserveAddress(const SocketAddress& address) {
  FileDescriptor reservation(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "ronde-port-{}", address.port);
  FileDescriptor tcp_socket(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int reuse_address = 1;  // Lets the server bind too, and ignores connections in TIME_WAIT.
  setsockopt(tcp_socket.GetValue(), SOL_SOCKET, SO_REUSEADDR, &reuse_address, sizeof(reuse_address));
  const FileDescriptor udp_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bind(reservation.GetValue(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0 ||
      !BindSocket(tcp_socket, address) || !BindSocket(udp_socket, address)) {
    return MakeSystemError("reserve", address.ToString());
  }
  reservations_.push_back(std::move(reservation));
  reservations_.push_back(std::move(tcp_socket));
  return kOk;
}

Result<SocketAddress> PortReservations::ReserveFreeAddress(uint16_t first_port) {
  for (uint32_t port = first_port; port <= UINT16_MAX; ++port) {
    const SocketAddress address = SocketAddress::FromIpv4(INADDR_LOOPBACK, port);
    if (ReserveAddress(address)) return address;
  }
  return MakeSystemError("reserve", fmt::format("a port from first_port={} on", first_port));
}

}  // namespace ronde
