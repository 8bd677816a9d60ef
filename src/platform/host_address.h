#pragma once

#include <string>
#include <string_view>

#include "base/io/socket_address.h"

namespace ronde {

// A server's IP address or DNS name, and its port.
struct HostAddress {
  HostAddress(const SocketAddress& address) : host(address.FormatIp()), port(address.port) {}
  HostAddress(std::string host_text, uint16_t port_number) : host(std::move(host_text)), port(port_number) {}

  // Parses "127.0.0.1:2379", "[::1]:2379" or "etcd1.example.com:2379". It resolves nothing.
  static Result<HostAddress> Parse(std::string_view text);
  // Parses an IP address or a DNS name.
  static Result<HostAddress> FromHost(std::string_view host_text, uint16_t port);

  // Fails for a DNS name.
  Result<SocketAddress> ToSocketAddress() const { return SocketAddress::FromIp(host, port); }
  bool IsLoopback() const;
  std::string ToString() const;

  auto operator<=>(const HostAddress&) const = default;

  std::string host;  // In lower case, and without brackets.
  uint16_t port;
};

}  // namespace ronde
