#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/auth/cluster_keys.h"
#include "base/io/socket_address.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// What a client or an API user knows about a cluster. Constant during a run.
struct ClusterEndpoints {
  std::vector<SocketAddress> http_addresses;  // Indexed by node.
  ClusterKeys keys;
  std::vector<SocketAddress> sip_addresses;   // Indexed by node.
  std::vector<SocketAddress> etcd_addresses;  // Only for measuring etcd; may be empty.
  // How far the clock of the cell that has a recording is from the run's. Null unless a simulation has skewed
  // the cells.
  std::function<TimeDelta(const std::string& recording_id)> get_clock_offset;
};

// The faults that a run can inject into a cluster, real or simulated. Nodes, control hosts and cells
// are numbered as in DeploymentLayout.
class ClusterDriver {
 public:
  virtual ~ClusterDriver() = default;

  virtual const ClusterEndpoints& GetEndpoints() const = 0;

  virtual void KillNode(int node_index) = 0;
  virtual void DrainNode(int node_index) = 0;
  virtual Status RestartNode(int node_index, EventDisk disk) = 0;
  virtual void SetNodePaused(int node_index, bool is_paused) = 0;
  // These three stay in effect across restarts. Input is never blocked unless output is.
  virtual Status SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked) = 0;
  virtual Status SetNodeDiskFull(int node_index, bool is_full) = 0;
  virtual Status SetNodeClockOffset(int node_index, TimeDelta offset) = 0;
  // These also stay in effect across restarts.
  virtual Status SetNodeMetadataPartition(int node_index, bool is_partitioned) = 0;
  virtual Status SetNodeWatchStalled(int node_index, bool is_stalled) = 0;
  virtual Status SetNodeSyncFailing(int node_index, bool is_failing) = 0;
  // `factor` is 1 for the normal speed.
  virtual Status SetNodeSlowdown(int /*node_index*/, double /*factor*/) { return MakeUnsupportedError(); }
  // Saves the disk that EventDisk::kOld restores.
  virtual Status SnapshotNodeDisk(int node_index) = 0;
  virtual Status CorruptNodeDisk(int node_index, uint64_t seed) = 0;

  // Returns the index of a control host, or nothing while there is no leader.
  virtual std::optional<int> FindMetadataLeader(int cell_index) = 0;
  virtual void KillControlHost(int host_index) = 0;
  virtual Status RestartControlHost(int host_index) = 0;
  virtual void SetControlHostPaused(int host_index, bool is_paused) = 0;
  // The etcd member keeps its connections open and answers nothing. The monitor runs.
  virtual void SetMetadataMemberStalled(int host_index, bool is_stalled) = 0;

  // Applies or undoes an action for which NeedsSimulation is true. `event` stays valid while it is active.
  virtual Status SetSimulatedFault(const WorkloadEvent& /*event*/, const NodeEventRecord& /*targets*/,
                                   bool /*is_active*/) {
    return Error{ErrorCode::kInvalidArgument, "the action needs `ronde simulate`"};
  }

  // Applies or undoes kPartitionRegion, kImpairRegionLink or kKillDirectory. `event` stays valid while it is
  // active.
  virtual Status SetDeploymentFault(const WorkloadEvent& /*event*/, uint32_t /*event_index*/,
                                    bool /*is_active*/) {
    return MakeUnsupportedError();
  }

  // The second replaces etcd's data with that of the last backup, and restarts the control hosts.
  virtual Status SaveMetadataBackup() { return MakeUnsupportedError(); }
  virtual Status RestoreMetadataBackup() { return MakeUnsupportedError(); }

  // Returns nothing if the cluster has no real processes. The caller sets the sample's time.
  virtual std::optional<ResourceSampleRecord> MeasureResources() = 0;
  // Describes each process that exited by itself since the last call.
  virtual std::vector<std::string> PollUnexpectedExits() = 0;

 private:
  static Error MakeUnsupportedError() {
    return {ErrorCode::kInvalidArgument, "this kind of cluster does not support the action"};
  }
};

}  // namespace ronde::tools
