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

enum class PortOwner : uint8_t { kNode, kControlHost, kDirectoryMember };

struct PortList {
  std::string_view key;
  std::vector<SocketAddress> ClusterLayout::* addresses;
  PortOwner owner;
};

constexpr std::array<PortList, 11> kPortLists = {{
    {"http_ports", &ClusterLayout::http_addresses, PortOwner::kNode},
    {"media_ports", &ClusterLayout::media_addresses, PortOwner::kNode},
    {"peer_ports", &ClusterLayout::peer_addresses, PortOwner::kNode},
    {"etcd_client_ports", &ClusterLayout::etcd_client_addresses, PortOwner::kControlHost},
    {"etcd_peer_ports", &ClusterLayout::etcd_peer_addresses, PortOwner::kControlHost},
    {"monitor_ports", &ClusterLayout::monitor_addresses, PortOwner::kControlHost},
    {"https_ports", &ClusterLayout::https_addresses, PortOwner::kNode},
    {"sip_ports", &ClusterLayout::sip_addresses, PortOwner::kNode},
    {"sip_tls_ports", &ClusterLayout::sip_tls_addresses, PortOwner::kNode},
    {"directory_client_ports", &ClusterLayout::directory_client_addresses, PortOwner::kDirectoryMember},
    {"directory_peer_ports", &ClusterLayout::directory_peer_addresses, PortOwner::kDirectoryMember},
}};

int CountOwners(const ClusterLayout& layout, PortOwner owner) {
  const auto cell_count = static_cast<int>(layout.cells.size());
  if (owner == PortOwner::kNode) return layout.GetFirstNode(cell_count);
  if (owner == PortOwner::kControlHost) return cell_count * ClusterLayout::kControlHostCount;
  return layout.HasDirectory() ? ClusterLayout::kDirectoryMemberCount : 0;
}

int GetCellOfOwner(const ClusterLayout& layout, PortOwner owner, int index) {
  if (owner == PortOwner::kNode) return layout.GetCellOfNode(index);
  return owner == PortOwner::kControlHost ? index / ClusterLayout::kControlHostCount
                                          : layout.GetCellOfDirectoryMember(index);
}

// Nodes are numbered consecutively, so only the last cell can grow.
Status CheckStoredCells(const std::vector<LocalCell>& stored_cells, const std::vector<LocalCell>& cells,
                        const std::filesystem::path& data_directory) {
  for (size_t index = 0; index < stored_cells.size(); ++index) {
    const LocalCell& stored = stored_cells[index];
    if (index == cells.size() || (!stored.region.empty() && stored.region != cells[index].region)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the regions must begin with {}, whose cells have data in {}",
                               fmt::join(stored_cells | std::views::transform(&LocalCell::region), ","),
                               data_directory.native())};
    }
    const int node_count = cells[index].node_count;
    if (node_count < stored.node_count ||
        (node_count > stored.node_count && index + 1 < stored_cells.size())) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("node_count={} is {} than the {} nodes that have data in {}", node_count,
                               node_count < stored.node_count ? "less" : "more", stored.node_count,
                               data_directory.native())};
    }
  }
  return kOk;
}

}  // namespace

std::string ClusterLayout::GetCellName(int cell_index) const {
  const std::string& region = cells.at(cell_index).region;
  return fmt::format("{}-{}", region,
                     std::ranges::count(cells | std::views::take(cell_index), region, &LocalCell::region));
}

int ClusterLayout::GetFirstNode(int cell_index) const {
  int node_count = 0;
  for (const LocalCell& cell : cells | std::views::take(cell_index)) node_count += cell.node_count;
  return node_count;
}

int ClusterLayout::GetCellOfNode(int node_index) const {
  int cell_index = 0;
  while (node_index >= cells.at(cell_index).node_count) node_index -= cells[cell_index++].node_count;
  return cell_index;
}

int ClusterLayout::GetCellOfDirectoryMember(int member_index) const {
  for (auto cell = cells.begin(); cell != cells.end(); ++cell) {
    const bool is_first_of_region = std::ranges::find(cells, cell->region, &LocalCell::region) == cell;
    if (is_first_of_region && member_index-- == 0) return static_cast<int>(cell - cells.begin());
  }
  return 0;
}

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
  for (TomlReader& cell : reader->ReadTables("cells"))
    layout.cells.push_back(
        {cell.ReadString("region"), static_cast<int>(cell.ReadInteger("nodes", 1, UINT16_MAX))});
  if (layout.cells.empty()) layout.cells = {{.node_count = static_cast<int>(layout.http_addresses.size())}};
  if (const Status status = reader->Finish(); !status) return status.GetError();
  return layout;
}

Result<ClusterLayout> PrepareClusterLayout(const std::filesystem::path& data_directory,
                                           const std::vector<LocalCell>& cells, uint16_t first_port,
                                           PortReservations& reservations) {
  const std::filesystem::path path = data_directory / kLayoutFileName;
  Result<ClusterLayout> layout =
      std::filesystem::exists(path) ? LoadClusterLayout(data_directory) : ClusterLayout();
  if (!layout) return layout;
  if (const Status status = CheckStoredCells(layout->cells, cells, data_directory); !status)
    return status.GetError();
  layout->cells = cells;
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
    while (std::ssize(addresses) < CountOwners(*layout, list.owner)) {
      const Result<SocketAddress> address = reservations.ReserveFreeAddress(first_port);
      if (!address) return address.GetError();
      addresses.push_back(*address);
      first_port = address->port;
    }
    for (int index = 0; index < std::ssize(addresses); ++index) {
      if (const std::optional<SocketAddress>& ip = cells[GetCellOfOwner(*layout, list.owner, index)].ip)
        addresses[index].ip = ip->ip;
    }
    if (addresses.empty()) continue;
    text += fmt::format("{} = [{}]\n", list.key,
                        fmt::join(addresses | std::views::transform(&SocketAddress::port), ", "));
  }
  for (const LocalCell& cell : cells) {
    if (layout->HasDirectory())
      text += fmt::format("\n[[cells]]\nregion = \"{}\"\nnodes = {}\n", cell.region, cell.node_count);
  }
  if (const Status status = WriteWholeFile(path, text); !status) return status.GetError();
  return layout;
}

}  // namespace ronde
