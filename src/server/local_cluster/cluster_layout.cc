#include "server/local_cluster/cluster_layout.h"

#include <fmt/ranges.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "platform/toml_file.h"

namespace ronde {
namespace {

constexpr int kLayoutVersion = 1;

struct PortList {
  std::string_view key;
  std::vector<SocketAddress> ClusterLayout::* addresses;
  bool is_per_node;
};

constexpr std::array<PortList, 9> kPortLists = {{
    {"http_ports", &ClusterLayout::http_addresses, true},
    {"media_ports", &ClusterLayout::media_addresses, true},
    {"peer_ports", &ClusterLayout::peer_addresses, true},
    {"etcd_client_ports", &ClusterLayout::etcd_client_addresses, false},
    {"etcd_peer_ports", &ClusterLayout::etcd_peer_addresses, false},
    {"monitor_ports", &ClusterLayout::monitor_addresses, false},
    {"https_ports", &ClusterLayout::https_addresses, true},
    {"sip_ports", &ClusterLayout::sip_addresses, true},
    {"sip_tls_ports", &ClusterLayout::sip_tls_addresses, true},
}};

}  // namespace

Result<ClusterLayout> LoadClusterLayout(const std::filesystem::path& data_directory) {
  Result<TomlReader> reader = LoadTomlFile(data_directory / kLayoutFileName);
  if (!reader) return reader.GetError();
  reader->ReadInteger("version", kLayoutVersion, kLayoutVersion);
  ClusterLayout layout;
  for (const PortList& list : kPortLists) {
    for (const double port : reader->ReadNumbers(list.key, 1, UINT16_MAX)) {
      (layout.*list.addresses)
          .push_back(SocketAddress::FromIpv4(INADDR_LOOPBACK, static_cast<uint16_t>(port)));
    }
  }
  if (const Status status = reader->Finish(); !status) return status.GetError();
  return layout;
}

Result<ClusterLayout> PrepareClusterLayout(const std::filesystem::path& data_directory,
                                           int control_host_count, int node_count, uint16_t first_port,
                                           PortReservations& reservations) {
  const std::filesystem::path path = data_directory / kLayoutFileName;
  Result<ClusterLayout> layout =
      std::filesystem::exists(path) ? LoadClusterLayout(data_directory) : ClusterLayout();
  if (!layout) return layout;
  if (std::ssize(layout->http_addresses) > node_count) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("node_count={} is less than the {} nodes that have data in {}", node_count,
                             layout->http_addresses.size(), data_directory.native())};
  }
  for (const PortList& list : kPortLists) {
    for (const SocketAddress& address : *layout.*list.addresses) {
      if (const Status status = reservations.ReserveAddress(address); !status) {
        return Error{ErrorCode::kConflict,
                     fmt::format("{}: {}: {}", path.native(), list.key, status.GetError().message)};
      }
    }
  }
  std::string text = fmt::format("version = {}\n", kLayoutVersion);
  for (const PortList& list : kPortLists) {
    std::vector<SocketAddress>& addresses = *layout.*list.addresses;
    while (std::ssize(addresses) < (list.is_per_node ? node_count : control_host_count)) {
      const Result<SocketAddress> address = reservations.ReserveFreeAddress(first_port);
      if (!address) return address.GetError();
      addresses.push_back(*address);
      first_port = address->port;
    }
    text += fmt::format("{} = [{}]\n", list.key,
                        fmt::join(addresses | std::views::transform(&SocketAddress::port), ", "));
  }
  if (const Status status = WriteWholeFile(path, text); !status) return status.GetError();
  return layout;
}

}  // namespace ronde
