#include "base/io/socket_address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/bytes.h"
#include "base/hash.h"

namespace ronde {
namespace {

constexpr std::array<uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Result<SocketAddress> SocketAddress::Parse(std::string_view text) {
  const size_t separator = text.rfind(':');
  const std::string_view port_text = separator == std::string_view::npos ? "" : text.substr(separator + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (error != std::errc() || end != port_text.end()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("address {:?} must have the form IP:PORT, with a port of at most 65535", text)};
  }
  std::string_view ip_text = text.substr(0, separator);
  if (ip_text.starts_with('[') && ip_text.ends_with(']')) ip_text = ip_text.substr(1, ip_text.size() - 2);
  return FromIp(ip_text, port);
}

Result<SocketAddress> SocketAddress::FromIp(std::string_view ip_text, uint16_t port) {
  // inet_pton would ignore the text after a NUL.
  const std::string terminated_text(ip_text.find('\0') == std::string_view::npos ? ip_text : "");
  in_addr ipv4{};
  if (inet_pton(AF_INET, terminated_text.c_str(), &ipv4) == 1) return FromIpv4(ntohl(ipv4.s_addr), port);
  SocketAddress address{.port = port};
  if (inet_pton(AF_INET6, terminated_text.c_str(), address.ip.data()) == 1) return address;
  return Error{ErrorCode::kInvalidArgument, fmt::format("{:?} is not an IPv4 or IPv6 address", ip_text)};
}

SocketAddress SocketAddress::FromIpv4(uint32_t ip, uint16_t port) {
  SocketAddress address{.port = port};
  std::ranges::copy(kIpv4Prefix, address.ip.begin());
  StoreBigEndian(&address.ip[kIpv4Prefix.size()], ip);
  return address;
}

bool SocketAddress::IsIpv4() const { return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin()); }

bool SocketAddress::IsLoopback() const {
  return IsIpv4() ? ip[kIpv4Prefix.size()] == IN_LOOPBACKNET
                  : std::ranges::equal(ip, in6addr_loopback.s6_addr);
}

std::string SocketAddress::FormatIp() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return IsIpv4() ? inet_ntop(AF_INET, &ip[kIpv4Prefix.size()], text.data(), text.size())
                  : inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
}

std::string SocketAddress::ToString() const {
  return IsIpv4() ? fmt::format("{}:{}", FormatIp(), port) : fmt::format("[{}]:{}", FormatIp(), port);
}

size_t SocketAddressHash::operator()(const SocketAddress& address) const {
  return ComputeHash(address.ip, address.port);
}

}  // namespace ronde
