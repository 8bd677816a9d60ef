#pragma once

#include <map>
#include <vector>

#include "base/io/timer.h"
#include "testing/simulated_io/simulated_world.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// The state of the links, disks and metadata service of a simulated cluster under any set of overlapping
// faults. Each change recomputes the state from the active faults, so that an undo never heals another fault.
class ClusterConditions {
 public:
  // `hosts` has the nodes, then the control hosts.
  ClusterConditions(simulation::SimulatedWorld& world, const WorkloadCluster& config,
                    std::vector<simulation::SimulatedHost*> hosts);
  ClusterConditions(const ClusterConditions&) = delete;
  ClusterConditions& operator=(const ClusterConditions&) = delete;
  ~ClusterConditions();

  void SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked);
  void SetMetadataPartition(int node_index, bool is_partitioned);
  // Its monitor and every fifth node use the member, and get no answer until they have changed to another.
  void SetMemberStalled(int control_host_index, bool is_stalled);
  // See ClusterDriver::SetSimulatedFault.
  void SetFault(const WorkloadEvent& event, const NodeEventRecord& targets, bool is_active);

  bool IsMetadataStopped() const;
  bool IsControlHostCutOff(int control_host_index) const;

 private:
  struct Fault {
    const WorkloadEvent* event = nullptr;
    // Indexed like `hosts_`. A fault of the network applies to the links from a target to a peer, and to the
    // reverse links unless it is one-way.
    std::vector<bool> is_target;
    std::vector<bool> is_peer;

    bool AffectsLink(size_t source, size_t destination) const;
  };
  struct NodePartition {
    bool is_output_blocked = false;
    bool is_input_blocked = false;
    bool is_metadata_blocked = false;
  };

  // Returns an index of `hosts_`.
  std::optional<size_t> FindHostIndex(const simulation::SimulatedHost& host) const;
  size_t GetZone(size_t host_index) const;
  Fault CreateFault(const WorkloadEvent& event, const NodeEventRecord& targets) const;
  bool IsBlocked(size_t source, size_t destination) const;
  simulation::LinkConditions GetLinkConditions(size_t source, size_t destination) const;
  bool IsUsingStalledMember(size_t host_index) const;
  bool CanReachMetadata(size_t node_index) const;
  void ApplyConditions();

  simulation::SimulatedWorld& world_;
  const size_t node_count_;
  const size_t zone_count_;
  const std::vector<simulation::SimulatedHost*> hosts_;
  std::vector<std::optional<size_t>> indexes_by_host_;  // By `SimulatedHost::GetIndex`.
  std::vector<NodePartition> partitions_;               // Indexed like `hosts_`.
  std::map<uint32_t, Fault> faults_;                    // By event index.
  // By control host. Each runs until the clients of a stalled member have changed to another.
  std::map<size_t, Timer> member_change_timers_;
  simulation::SimulatedHost* timer_host_ = nullptr;
};

}  // namespace ronde::tools
