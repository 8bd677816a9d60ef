#pragma once

#include <filesystem>
#include <vector>

#include "server/local_cluster/port_reservations.h"

namespace ronde {

// Files in the data directory of a local cluster.
inline constexpr std::string_view kLayoutFileName = "cluster.toml";
inline constexpr std::string_view kKeyFileName = "keys.toml";
inline constexpr std::string_view kEtcdTlsDirectoryName = "etcd-tls";

// The addresses of a local cluster, indexed by control host and by node. They are stored, because etcd's
// data names its members by address.
struct ClusterLayout {
  std::vector<SocketAddress> etcd_client_addresses;
  std::vector<SocketAddress> etcd_peer_addresses;
  std::vector<SocketAddress> monitor_addresses;
  std::vector<SocketAddress> http_addresses;
  std::vector<SocketAddress> media_addresses;
  std::vector<SocketAddress> peer_addresses;
  std::vector<SocketAddress> https_addresses;
  std::vector<SocketAddress> sip_addresses;
  std::vector<SocketAddress> sip_tls_addresses;
};

Result<ClusterLayout> LoadClusterLayout(const std::filesystem::path& data_directory);

// Reserves the stored addresses, adds free ones for new processes, and stores the result. It refuses to
// leave out a stored node, because that node may hold recordings.
Result<ClusterLayout> PrepareClusterLayout(const std::filesystem::path& data_directory,
                                           int control_host_count, int node_count, uint16_t first_port,
                                           PortReservations& reservations);

}  // namespace ronde
