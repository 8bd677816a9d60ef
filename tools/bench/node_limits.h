#pragma once

#include <thread>

#include "base/lifetime.h"
#include "base/units.h"
#include "platform/file_descriptor.h"
#include "server/local_cluster/cluster_layout.h"

// What limits the cores, the link and the speed of a local cluster's nodes.
namespace ronde::tools {

// The registration restores the affinity mask of this thread.
Registration SaveAffinityMask();
// Takes the last cores of this thread's affinity mask for the nodes, and leaves the others to this thread and
// to what it starts. Returns each node's cores as a list for taskset(1).
Result<std::vector<std::string>> ReserveNodeCores(int node_count, int cores_per_node);

// Moves this thread, and what it starts, to a network of its own, which needs CAP_SYS_ADMIN.
Status EnterPrivateNetwork(std::string_view workload_key);
// Runs `ip` or `tc` with one command per line.
Status RunNetworkCommands(const std::string& program, std::string_view commands);
// Returns the settings that give the node RTP ports of its own, by which `LimitNodeLinks` knows its rooms.
std::string FormatRtpPortSettings(int node_index);
// In a private network, gives each node a link of `rate` with a queue of 50 ms. It needs tc(8).
Status LimitNodeLinks(const ClusterLayout& layout, DataRate rate);

// While it exists, the process runs for 1/`factor` of the time, in slices of about 5 ms.
class ProcessThrottle {
 public:
  ProcessThrottle(pid_t process_id, double factor);

 private:
  void SendSignal(int signal_number) const;

  const FileDescriptor process_;
  std::jthread thread_;
};

}  // namespace ronde::tools
