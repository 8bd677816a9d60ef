#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/serializable.h"

namespace ronde {

struct SocketAddress {
  // An IPv6 address in network byte order. IPv4 addresses are IPv4-mapped (RFC 4291, section 2.5.5.2).
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;
  // Marks an ICE-TCP candidate, and the remote end of a connection to one. Neither formatted nor serialized.
  bool is_tcp = false;

  // Parses "127.0.0.1:7000" or "[::1]:7000".
  static Result<SocketAddress> Parse(std::string_view text);
  static Result<SocketAddress> FromIp(std::string_view ip_text, uint16_t port);
  // `ip` is in host byte order.
  static SocketAddress FromIpv4(uint32_t ip, uint16_t port);

  bool IsIpv4() const;
  bool IsLoopback() const;
  std::string FormatIp() const;
  std::string ToString() const;

  auto operator<=>(const SocketAddress&) const = default;
  RONDE_SERIALIZE(ip, port)
};

struct SocketAddressHash {
  size_t operator()(const SocketAddress& address) const;
};

}  // namespace ronde
