#include "server/configuration/address_conflicts.h"

#include <fmt/format.h>

namespace ronde {
namespace {

struct NamedAddress {
  std::string_view key;
  SocketAddress address;
};

bool AreOverlapping(const SocketAddress& first, const SocketAddress& second) {
  if (first.port != second.port) return false;
  // The IPv6 wildcard takes the IPv4 port too.
  const auto covers = [](const SocketAddress& wildcard, const SocketAddress& other) {
    return IsWildcard(wildcard) && (!wildcard.IsIpv4() || other.IsIpv4());
  };
  return first == second || covers(first, second) || covers(second, first);
}

void CheckProtocol(TomlReader& reader, std::string_view protocol, std::span<const NamedAddress> addresses) {
  for (size_t index = 0; index < addresses.size(); ++index) {
    const auto& [key, address] = addresses[index];
    for (const NamedAddress& earlier : addresses.first(index)) {
      if (AreOverlapping(address, earlier.address)) {
        reader.ReportError(key, fmt::format("{} has the same {} port as {} in {}", address.ToString(),
                                            protocol, earlier.address.ToString(), earlier.key));
      }
    }
  }
}

}  // namespace

void CheckAddressConflicts(TomlReader& reader, const NodeProcessConfig& config) {
  const NetworkConfig& network = config.network;
  std::vector<NamedAddress> tcp_addresses = {{"http_address", network.http_address}};
  std::vector<NamedAddress> udp_addresses;
  udp_addresses.reserve(config.cluster.monitor_addresses.size());
  for (const SocketAddress& address : config.cluster.monitor_addresses)
    udp_addresses.push_back({"monitor_addresses", address});
  if (network.https) tcp_addresses.push_back({"https_address", network.https->address});
  for (const SocketAddress& address : network.media.local_addresses) {
    udp_addresses.push_back({"media_address", address});
    if (network.media.enable_tcp) tcp_addresses.push_back({"media_address", address});
  }
  udp_addresses.push_back({"peer_address", config.node.peer_address});
  if (config.sip) {
    udp_addresses.push_back({"sip_address", config.sip->address});
    tcp_addresses.push_back({"sip_address", config.sip->address});
    if (config.sip->tls_address) tcp_addresses.push_back({"sip_tls_address", *config.sip->tls_address});
  }
  CheckProtocol(reader, "TCP", tcp_addresses);
  CheckProtocol(reader, "UDP", udp_addresses);
}

}  // namespace ronde
