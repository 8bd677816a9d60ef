#pragma once

#include <string>
#include <vector>

#include "server/local_cluster/cluster_layout.h"
#include "server/local_cluster/local_cluster.h"

// The command lines and configuration files of a local cluster's processes. A configuration file lies
// directly in the cluster's data directory.
namespace ronde {

// Relative to the cluster's data directory.
std::string GetNodeDiskPath(int node_index);
std::string GetNodeFaultFilePath(int node_index);

std::string FormatNodeConfig(const LocalClusterOptions& options, const ClusterLayout& layout, int node_index);
std::string FormatMonitorConfig(const LocalClusterOptions& options, const ClusterLayout& layout,
                                int host_index);

// The ports of an etcd member that require TLS.
enum class EtcdTlsScope { kNone, kClients, kClientsAndPeers };

std::vector<std::string> MakeEtcdCommand(const std::filesystem::path& data_directory,
                                         const ClusterLayout& layout, int host_index, EtcdTlsScope tls_scope);
std::vector<std::string> MakeDirectoryCommand(const std::filesystem::path& data_directory,
                                              const ClusterLayout& layout, int member_index, bool has_tls);

}  // namespace ronde
