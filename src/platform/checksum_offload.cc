#include "platform/checksum_offload.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <memory>

#include "platform/native_address.h"

namespace ronde {
namespace {

bool HasChecksumOffload(const FileDescriptor& control_socket, std::string_view interface_name) {
  ethtool_value value{.cmd = ETHTOOL_GTXCSUM};
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  return ioctl(control_socket.GetValue(), SIOCETHTOOL, &request) == 0 && value.data != 0;
}

}  // namespace

bool MayLackChecksumOffload(const SocketAddress& local_address) {
  if (local_address.IsLoopback()) return false;
  const FileDescriptor control_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifaddrs* first_entry = nullptr;
  // A sandbox that hides the interfaces keeps the kernel's own choice.
  if (!control_socket.IsValid() || getifaddrs(&first_entry) != 0) return false;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> entries(first_entry, freeifaddrs);
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if ((family != AF_INET && family != AF_INET6) || (entry->ifa_flags & IFF_UP) == 0) continue;
    NativeAddress address{};
    std::memcpy(&address, entry->ifa_addr, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    const bool may_send =
        (entry->ifa_flags & IFF_BROADCAST) != 0 || FromNativeAddress(address).ip == local_address.ip;
    if (may_send && !HasChecksumOffload(control_socket, entry->ifa_name)) return true;
  }
  return false;
}

}  // namespace ronde
