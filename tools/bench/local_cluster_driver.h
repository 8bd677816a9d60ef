#pragma once

#include <map>

#include "server/local_cluster/local_cluster.h"
#include "tools/bench/node_limits.h"
#include "tools/bench/region_network.h"
#include "tools/loadgen/cluster_driver.h"

namespace ronde::tools {

// Applies a workload's faults to real processes.
class LocalClusterDriver : public ClusterDriver {
 public:
  // The arguments must outlive this object. `network` is null with one region.
  LocalClusterDriver(LocalCluster& cluster, RegionNetwork* network)
      : cluster_(cluster),
        network_(network),
        endpoints_{cluster.GetHttpAddresses(), cluster.GetKeys(), cluster.GetSipAddresses(),
                   cluster.GetEtcdAddresses()} {}

  const ClusterEndpoints& GetEndpoints() const override { return endpoints_; }
  void KillNode(int node_index) override { cluster_.KillNode(node_index); }
  void DrainNode(int node_index) override { cluster_.DrainNode(node_index); }
  Status RestartNode(int node_index, EventDisk disk) override;
  void SetNodePaused(int node_index, bool is_paused) override;
  Status SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked) override;
  Status SetNodeDiskFull(int node_index, bool is_full) override {
    return cluster_.UpdateNodeFaults(node_index,
                                     [&](FaultSettings& faults) { faults.is_disk_full = is_full; });
  }
  Status SetNodeClockOffset(int node_index, TimeDelta offset) override {
    return cluster_.UpdateNodeFaults(node_index,
                                     [&](FaultSettings& faults) { faults.clock_offset = offset; });
  }
  Status SetNodeMetadataPartition(int node_index, bool is_partitioned) override {
    return cluster_.UpdateNodeFaults(node_index,
                                     [&](FaultSettings& faults) { faults.is_metadata_cut = is_partitioned; });
  }
  Status SetNodeWatchStalled(int node_index, bool is_stalled) override {
    return cluster_.UpdateNodeFaults(node_index,
                                     [&](FaultSettings& faults) { faults.is_watch_stalled = is_stalled; });
  }
  Status SetNodeSyncFailing(int node_index, bool is_failing) override {
    return cluster_.UpdateNodeFaults(node_index,
                                     [&](FaultSettings& faults) { faults.is_sync_failing = is_failing; });
  }
  Status SetNodeSlowdown(int node_index, double factor) override;
  Status SnapshotNodeDisk(int node_index) override { return cluster_.SnapshotNodeDisk(node_index); }
  Status CorruptNodeDisk(int node_index, uint64_t seed) override;
  std::optional<int> FindMetadataLeader(int cell_index) override;
  void KillControlHost(int host_index) override { cluster_.KillControlHost(host_index); }
  Status RestartControlHost(int host_index) override { return cluster_.RestartControlHost(host_index); }
  void SetControlHostPaused(int host_index, bool is_paused) override;
  void SetMetadataMemberStalled(int host_index, bool is_stalled) override {
    cluster_.SetEtcdMemberPaused(host_index, is_stalled);
  }
  Status SetDeploymentFault(const WorkloadEvent& event, uint32_t event_index, bool is_active) override;
  const RegionNetwork* FindRegionNetwork() const { return network_; }
  std::optional<ResourceSampleRecord> MeasureResources() override;
  std::vector<std::string> PollUnexpectedExits() override { return cluster_.PollUnexpectedExits(); }

 private:
  LocalCluster& cluster_;
  RegionNetwork* const network_;
  int directory_fault_count_ = 0;
  const ClusterEndpoints endpoints_;
  std::map<int, ProcessThrottle> throttles_;
};

}  // namespace ronde::tools
