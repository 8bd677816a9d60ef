#pragma once

#include <netinet/in.h>

#include <cstring>

#include "base/io/socket_address.h"
#include "platform/file_descriptor.h"

namespace ronde {

// A socket address in the kernel's representation.
union NativeAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

// An AF_INET6 socket reaches IPv4 peers through mapped addresses, so `family` is that of the socket.
inline NativeAddress ToNativeAddress(const SocketAddress& address, int family) {
  NativeAddress native{.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)}};
  if (family == AF_INET && address.IsIpv4()) {
    native.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&native.ipv4.sin_addr, &address.ip[12], sizeof(in_addr));
  } else {
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return native;
}

inline SocketAddress FromNativeAddress(const NativeAddress& native) {
  if (native.generic.sa_family == AF_INET) {
    return SocketAddress::FromIpv4(ntohl(native.ipv4.sin_addr.s_addr), ntohs(native.ipv4.sin_port));
  }
  SocketAddress address{.port = ntohs(native.ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &native.ipv6.sin6_addr, address.ip.size());
  return address;
}

inline bool SetSocketOption(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.GetValue(), level, name, &value, sizeof(value)) == 0;
}

}  // namespace ronde
