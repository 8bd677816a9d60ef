#pragma once

#include <map>
#include <vector>

#include "base/io/timer.h"
#include "testing/simulated_io/simulated_world.h"
#include "tools/history/run_history.h"
#include "tools/loadgen/region_conditions.h"

namespace ronde::tools {

// The state of the links, disks and metadata services of a simulated cluster under any set of overlapping
// faults. Each change recomputes the state from the active faults, so that an undo never heals another fault.
class ClusterConditions {
 public:
  // `hosts` has the nodes, then the control hosts, and `metadata_services` one service per cell. `layout`
  // must outlive this object.
  ClusterConditions(simulation::SimulatedWorld& world, const DeploymentLayout& layout,
                    std::vector<simulation::SimulatedHost*> hosts,
                    std::vector<simulation::SimulatedMetadataService*> metadata_services);
  ClusterConditions(const ClusterConditions&) = delete;
  ClusterConditions& operator=(const ClusterConditions&) = delete;
  ~ClusterConditions();

  // A host that is neither in `hosts` nor in a region reaches every host without delay.
  void SetClientRegion(const simulation::SimulatedHost& host, int region_index);
  void SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked);
  void SetMetadataPartition(int node_index, bool is_partitioned);
  // Its monitor and every fifth node use the member, and get no answer until they have changed to another.
  void SetMemberStalled(int control_host_index, bool is_stalled);
  // See ClusterDriver::SetSimulatedFault and SetDeploymentFault.
  void SetFault(const WorkloadEvent& event, const NodeEventRecord& targets, bool is_active);

  const RegionConditions& GetRegions() const { return regions_; }
  // Returns true if the node or control host, as an index of `hosts`, reaches nothing outside its zone.
  bool IsIsolated(size_t host_index) const;
  bool IsMetadataStopped(int cell_index) const;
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
  struct Position {
    std::optional<size_t> host_index;  // Into `hosts_`. Absent for a client.
    std::optional<int> region_index;
    int cell_index = 0;
    int zone_index = 0;
  };

  const Position& GetPosition(const simulation::SimulatedHost& host) const;
  const Position& GetPosition(size_t host_index) const { return positions_[hosts_[host_index]->GetIndex()]; }
  // Returns the cell's control hosts, as indexes of `hosts_`.
  std::ranges::iota_view<size_t, size_t> GetControlHosts(int cell_index) const;
  simulation::LinkConditions GetRoute(const Position& source, const Position& destination) const;
  Fault CreateFault(const WorkloadEvent& event, const NodeEventRecord& targets) const;
  bool IsBlocked(size_t source, size_t destination) const;
  simulation::LinkConditions GetLinkConditions(size_t source, size_t destination) const;
  bool IsUsingStalledMember(size_t host_index) const;
  bool CanReachMetadata(size_t node_index) const;
  void ApplyConditions();
  void ApplyMetadataImpairment(int cell_index);

  simulation::SimulatedWorld& world_;
  const size_t node_count_;
  const DeploymentLayout& layout_;
  RegionConditions regions_;
  const std::vector<simulation::SimulatedHost*> hosts_;
  const std::vector<simulation::SimulatedMetadataService*> metadata_services_;
  std::vector<Position> positions_;        // By `SimulatedHost::GetIndex`.
  std::vector<NodePartition> partitions_;  // Indexed like `hosts_`.
  std::map<uint32_t, Fault> faults_;       // By event index.
  // By control host. Each runs until the clients of a stalled member have changed to another.
  std::map<size_t, Timer> member_change_timers_;
  simulation::SimulatedHost* timer_host_ = nullptr;
};

}  // namespace ronde::tools
