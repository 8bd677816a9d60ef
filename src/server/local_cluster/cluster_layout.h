#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "server/local_cluster/port_reservations.h"

namespace ronde {

// Files in the data directory of a local cluster.
inline constexpr std::string_view kLayoutFileName = "cluster.toml";
inline constexpr std::string_view kKeyFileName = "keys.toml";
inline constexpr std::string_view kEtcdTlsDirectoryName = "etcd-tls";

struct LocalCell {
  std::string region;
  int node_count = 0;
  // These are not stored, and are equal for the cells of a region. They also apply to its directory members.
  std::optional<SocketAddress> ip;  // A loopback address instead of 127.0.0.1. Its port is unused.
  std::vector<std::string> command_prefix;
};

// The addresses of a local cluster, indexed by control host and by node. They are stored, because etcd's
// data names its members by address.
struct ClusterLayout {
  static constexpr int kControlHostCount = 5;  // Of each cell.
  static constexpr int kDirectoryMemberCount = 3;

  bool HasDirectory() const { return !cells.front().region.empty(); }
  // "REGION-N", where N counts the region's cells from 0.
  std::string GetCellName(int cell_index) const;
  int GetFirstNode(int cell_index) const;
  int GetCellOfNode(int node_index) const;
  // The members are in the first three regions. With fewer, the first region has the rest.
  int GetCellOfDirectoryMember(int member_index) const;

  // A cluster without a directory is one cell without a region.
  std::vector<LocalCell> cells;
  std::vector<SocketAddress> etcd_client_addresses;
  std::vector<SocketAddress> etcd_peer_addresses;
  std::vector<SocketAddress> monitor_addresses;
  std::vector<SocketAddress> http_addresses;
  std::vector<SocketAddress> media_addresses;
  std::vector<SocketAddress> peer_addresses;
  std::vector<SocketAddress> https_addresses;
  std::vector<SocketAddress> sip_addresses;
  std::vector<SocketAddress> sip_tls_addresses;
  std::vector<SocketAddress> directory_client_addresses;
  std::vector<SocketAddress> directory_peer_addresses;
};

Result<ClusterLayout> LoadClusterLayout(const std::filesystem::path& data_directory);

// Reserves the stored addresses, adds free ones for new processes, and stores the result. It refuses to
// leave out a stored node or cell, because that may hold recordings. A stored cluster without a directory can
// become the first cell.
Result<ClusterLayout> PrepareClusterLayout(const std::filesystem::path& data_directory,
                                           const std::vector<LocalCell>& cells, uint16_t first_port,
                                           PortReservations& reservations);

}  // namespace ronde
