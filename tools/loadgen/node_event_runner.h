#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "base/io/timer.h"
#include "tools/loadgen/cluster_driver.h"
#include "tools/loadgen/node_sampler.h"
#include "tools/loadgen/run_clock.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {

// Applies and undoes the plan's node actions at their times, and records them in the history. An action that
// selects nothing or fails becomes a run error.
class NodeEventRunner {
 public:
  struct Callbacks {
    // Indexed by node.
    std::function<const std::vector<std::optional<SampledNodeStatus>>&()> get_node_statuses;
    std::function<std::vector<int>(uint32_t call_index)> get_recording_replicas;
    // Does what an operator does after a restore of etcd, and calls back once the catalog is complete.
    std::function<void(std::function<void(Status)> callback)> rebuild_catalog;
  };

  // The references must outlive this object.
  NodeEventRunner(Scheduler& scheduler, const RunClock& clock, ClusterDriver& driver, RunHistory& history,
                  Callbacks callbacks);

  // Returns the nodes that the event would select now. Those that it ranks by their load stay its targets
  // while they are up.
  std::vector<NodeId> PreviewTargets(uint32_t event_index);

 private:
  using EventList = std::vector<const WorkloadEvent*>;

  void ScheduleAction(RunTime time, std::function<void()> action);
  void ApplyEvent(uint32_t event_index);
  void RestoreMetadata(const WorkloadEvent& event, size_t record_index);
  NodeEventRecord SelectTargets(uint32_t event_index);
  // Returns the control hosts in the event's scope that are up, in random order.
  std::vector<int> ListControlHosts(uint32_t event_index) const;
  NodeEventRecord SelectControlHosts(uint32_t event_index);
  NodeEventRecord SelectPartitionedZone(uint32_t event_index) const;
  // Applies or undoes the event on its targets.
  void SetEventActive(const NodeEventRecord& record, bool is_active);
  Status UpdateNode(const WorkloadEvent& event, int node_index, bool is_active);
  Status UpdateControlHost(const WorkloadEvent& event, int host_index, bool is_active);
  void ReportFailure(const WorkloadEvent& event, const Status& status);

  Scheduler& scheduler_;
  const RunClock& clock_;
  ClusterDriver& driver_;
  RunHistory& history_;
  const DeploymentLayout layout_;
  Callbacks callbacks_;
  std::vector<EventList> active_node_events_;  // Indexed by node.
  std::vector<bool> is_control_host_up_;
  std::map<uint32_t, std::vector<int>> reserved_targets_;  // By event index.
  std::list<Timer> timers_;
};

}  // namespace ronde::tools
