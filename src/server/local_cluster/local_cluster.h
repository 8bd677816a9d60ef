#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/auth/cluster_keys.h"
#include "base/io/socket_address.h"
#include "base/result.h"
#include "base/units.h"
#include "media/model/rendition.h"
#include "media/policy/placement_strategy.h"
#include "platform/fault_injector.h"
#include "server/local_cluster/cluster_layout.h"

namespace ronde {

// How clients on other addresses reach a local cluster. Plain HTTP, etcd and the traffic between nodes always
// stay on loopback.
struct LocalNetworkOptions {
  // Addresses of this machine for media, at most one of each IP version; the first is also that of HTTPS.
  // Their ports are unused. Empty for 127.0.0.1.
  std::vector<SocketAddress> ips;
  // The others are as in docs/operate/network.md, and may be empty.
  std::string external_ip;
  std::string host_name;  // Of the HTTPS URLs.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  std::vector<std::string> turn_urls;
  std::filesystem::path turn_secret_file;
};

struct LocalClusterOptions {
  // Receives keys, configuration, data and logs. A directory from an earlier run keeps its keys, ports and
  // data. The caller removes it.
  std::filesystem::path data_directory;
  int node_count = 5;
  // Empty for a cluster without a directory. Otherwise their nodes replace `node_count`.
  std::vector<LocalCell> cells;
  int zone_count = 3;
  std::optional<int> encoder_slots;  // Per node. By default, from its share of the machine's cores.
  EncoderKind encoder_kind = EncoderKind::kSoftware;
  double burn_ns_per_pixel = 9.5;
  bool enable_speech_stamps = false;  // See NodeProcessConfig.
  PlacementStrategy placement = PlacementStrategy::kTogether;
  std::optional<int> media_threads;  // Per node. By default, from the machine's core count.
  bool enable_overload_control = true;
  // Both are empty, or indexed by node: its cores as a list for taskset(1), and further lines of its
  // configuration.
  std::vector<std::string> node_core_lists;
  std::vector<std::string> settings_by_node;
  // A killed node then falls silent, as if its machine had failed.
  bool should_kill_watchdogs = false;
  // Required by the `SetNode...` methods.
  bool enable_fault_injection = false;
  bool enable_thinned_calls = false;  // See NodeProcessConfig.
  // Without it, every user of this machine can read and change the cluster's metadata.
  bool enable_etcd_tls = true;
  LocalNetworkOptions network;
  std::string node_settings;  // TOML that is appended to the configuration of each node.
  std::string webhook_url;
  std::filesystem::path webhook_secret_file;
  // The search for free ports starts here.
  uint16_t first_port = 20000;
  std::filesystem::path ronde_executable = "/proc/self/exe";
};

enum class RestartDisk { kKept, kEmpty, kSnapshot };

struct ClusterUsage {
  // User and kernel time since the start, of exited processes too.
  TimeDelta node_cpu_time{};
  TimeDelta control_host_cpu_time{};
  uint64_t max_node_memory_bytes = 0;  // The highest peak resident size among the running nodes.
};

// Media nodes and five control hosts (an etcd member and a monitor each) as child processes on loopback.
// A node's index is its NodeId. Nodes and control hosts are in zone `index % zone_count`, counted within
// their cell. With cells, both are numbered consecutively over all of them, and three more etcd members are
// the directory.
//
// Use it from one thread: the children are killed when the thread that started them exits. Destruction
// ends them too. Methods return within milliseconds unless they say otherwise.
class LocalCluster {
 public:
  static constexpr int kControlHostCount = ClusterLayout::kControlHostCount;  // Of each cell.

  // Returns once every node accepts joins.
  static Result<std::unique_ptr<LocalCluster>> Start(const LocalClusterOptions& options);

  virtual ~LocalCluster() = default;

  virtual const ClusterKeys& GetKeys() const = 0;
  // Indexed by node.
  virtual const std::vector<SocketAddress>& GetHttpAddresses() const = 0;
  // On loopback. With `LocalNetworkOptions::ips`, the nodes listen on these ports at the first of those.
  virtual const std::vector<SocketAddress>& GetSipAddresses() const = 0;
  virtual const std::vector<SocketAddress>& GetEtcdAddresses() const = 0;
  virtual ClusterUsage MeasureUsage() = 0;
  // Describes each process that exited by itself since the last call, with the last lines of its log.
  virtual std::vector<std::string> PollUnexpectedExits() = 0;

  // Returns zero if the node does not run.
  virtual pid_t GetNodeProcessId(int node_index) = 0;
  virtual void KillNode(int node_index) = 0;    // SIGKILL
  virtual void DrainNode(int node_index) = 0;   // SIGTERM
  virtual void PauseNode(int node_index) = 0;   // SIGSTOP
  virtual void ResumeNode(int node_index) = 0;  // SIGCONT
  // Kills the node if it still runs, and starts it without waiting until it is ready.
  virtual Status RestartNode(int node_index, RestartDisk disk = RestartDisk::kKept) = 0;

  // The faults stay in effect across restarts. Dropped packets are those of other nodes and of the control
  // hosts, not of clients.
  virtual Status UpdateNodeFaults(int node_index, const std::function<void(FaultSettings&)>& update) = 0;

  // Copies the node's disk for RestartDisk::kSnapshot. Takes time in proportion to the stored data.
  virtual Status SnapshotNodeDisk(int node_index) = 0;
  // Inverts some bytes in each stored file of at least 4 KiB, and returns the number of such files.
  virtual Result<int> CorruptNodeDisk(int node_index, uint64_t seed) = 0;

  // Returns the index of the control host. Takes up to 2 s if there is no leader.
  virtual Result<int> FindEtcdLeader(int cell_index = 0) = 0;
  virtual void KillControlHost(int host_index) = 0;
  virtual void PauseControlHost(int host_index) = 0;
  virtual void ResumeControlHost(int host_index) = 0;
  virtual void SetEtcdMemberPaused(int host_index, bool is_paused) = 0;  // The monitor runs.
  virtual Status RestartControlHost(int host_index) = 0;
  virtual void KillDirectory() = 0;
  virtual Status RestartDirectory() = 0;
};

}  // namespace ronde
