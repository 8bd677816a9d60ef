#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "tools/checker/scoped_faults.h"

namespace ronde::tools {

// Decides how many of the free slots admission may withhold from a request.
enum class SlotRequestClass : uint8_t { kFailover, kComposite, kTranscode };

// The applied node events and the node samples of a run, by time. Intervals are closed. With several cells,
// each call has a timeline of its own, whose quorums, node counts and slots are those of the call's cells.
class ClusterTimeline {
 public:
  struct SlotUsage {
    int64_t used_count = 0;
    int64_t total_count = 0;
    int64_t largest_node_count = 0;  // The most slots of one node.

    void AddUsage(const SlotUsage& other) {
      used_count += other.used_count;
      total_count += other.total_count;
      largest_node_count = std::max(largest_node_count, other.largest_node_count);
    }
  };

  // The application or the undo of a node event.
  struct Transition {
    RunTime time{};
    EventAction action{};
    bool is_undo = false;
  };

  // The timeline of the whole deployment.
  explicit ClusterTimeline(const RunHistory& history);
  // The timeline of one call. `deployment` must outlive it.
  ClusterTimeline(const ClusterTimeline& deployment, const CallScope& scope);

  const ClusterTimeline& GetDeployment() const { return deployment_ != nullptr ? *deployment_ : *this; }
  const DeploymentLayout& GetLayout() const { return shared_->layout; }
  const CallScope& GetScope() const { return scope_; }
  const std::vector<NodeEventRecord>& GetEvents() const { return faults_.events; }
  const std::vector<DeploymentOutage>& GetOutages() const { return faults_.outages; }
  const WorkloadEvent& GetDefinition(const NodeEventRecord& event) const {
    return history_.plan.events.at(event.event_index).definition;
  }
  // The longest round trip between two regions of the deployment.
  TimeDelta GetMaxRoundTrip() const;

  std::optional<Transition> FindLatestTransition(RunTime time) const;
  // Return true if an event is in effect at some time of the interval, on any host or on `node_id`.
  bool HasFault(RunTime start, RunTime end) const;
  bool HasFault(NodeId node_id, RunTime start, RunTime end) const;
  // Like `HasFault`, without the partitions of regions and the losses of the directory.
  bool HasFaultInRegions(RunTime start, RunTime end) const;
  bool HasNodeFault(RunTime start, RunTime end) const;
  // Returns the first time, from `time` on, at which no fault has been in effect for `margin`.
  RunTime FindRecoveryTime(RunTime time, TimeDelta margin) const;
  // The same for the faults that can delay a message or a transaction.
  RunTime FindReconnectionTime(RunTime time, TimeDelta margin) const;
  // Returns true if etcd certainly has no quorum during all of the interval.
  bool IsMetadataDown(RunTime start, RunTime end) const;
  // Returns true if events can have taken away the control hosts' quorum or most nodes.
  bool IsOutage(RunTime time) const;
  // Returns true if the node can lose, or be revoked with, what it has not committed. A drain alone cannot.
  bool CanLoseNodeState(NodeId node_id, RunTime start, RunTime end) const;
  // Like `HasFault`, but only for the events that can stop the node or take its lease, and for those that can
  // delay or drop its packets.
  bool CanStopNode(NodeId node_id, RunTime start, RunTime end) const;
  bool CanDelayPackets(NodeId node_id, RunTime start, RunTime end) const;
  // Returns true if an event stops the node, or cuts it off from etcd or a peer.
  bool CanDisconnectNode(NodeId node_id, RunTime start, RunTime end) const;
  bool IsDraining(NodeId node_id, RunTime time) const;
  // Returns true if a fault starts in the interval that can cost a recording its writer or a replica, or if
  // at some time of the interval there is an outage, or fewer than three nodes can store a segment.
  bool CanInterruptSaving(RunTime start, RunTime end) const;
  // Counts the home cell's nodes that are present, reach etcd and have a working disk.
  int CountWritableNodes(RunTime time) const;
  // Returns true if the interval overlaps an outage, or the resume deadline of an event that can interrupt
  // video.
  bool IsFailingOver(RunTime start, RunTime end) const;
  // If events take away the control hosts' quorum or most nodes at some time of the interval, returns when
  // both are back, or the end of the run. With `has_overlapping_faults`, each further fault that can
  // interrupt video counts like the end of an outage, and both start the interval again.
  std::optional<RunTime> FindOutageEnd(RunTime start, RunTime end) const;
  // Returns true if, at some time of the interval, the monitors' majority is absent and half the nodes are
  // absent. The remaining nodes cannot tell that from being cut
  // off, and must stop writing. That lasts up to 1 s beyond the monitors' return.
  bool IsLeaseUnobtainable(RunTime start, RunTime end) const;

  // Sums the latest samples of the nodes that are present and reach etcd, in the home cell or else in all.
  SlotUsage GetSlotUsage(RunTime time) const;
  // Returns true if, at some time of the interval, no more slots are free than admission may withhold.
  bool IsBudgetExhausted(SlotRequestClass request_class, RunTime start, RunTime end) const;

 private:
  using EventFilter = bool (*)(const WorkloadEvent&);

  // What the timelines of one run have in common.
  struct SharedData {
    DeploymentLayout layout;
    // For each slowdown, by event index, the nodes that it leaves with less capacity than they have admitted.
    std::map<uint32_t, std::vector<NodeId>> overloaded_nodes;
    std::map<RunTime, std::vector<SlotUsage>> slot_usages;  // By cell.
  };

  void ListTransitions();
  // The cells in which the call has a part at `time`.
  std::vector<int> ListCells(RunTime time) const;
  int CountNodesInCell(const std::set<NodeId>& node_ids, int cell_index) const;
  int CountCellNodes(int cell_index) const {
    return std::ssize(GetLayout().GetCell(cell_index).node_indexes);
  }

  std::vector<const NodeEventRecord*> FindEvents(EventFilter filter, RunTime start, RunTime end) const;
  bool HasEventOnNode(EventFilter filter, NodeId node_id, RunTime start, RunTime end) const;
  std::set<NodeId> FindNodes(EventFilter filter, RunTime start, RunTime end) const;
  std::set<NodeId> FindNodesOrOverloadedOnes(EventFilter filter, RunTime start, RunTime end) const;
  bool IsLeaseUnobtainableInCell(int cell_index, RunTime start, RunTime end) const;
  const std::vector<SlotUsage>& GetCellSlotUsages(RunTime time) const;
  bool IsBudgetExhaustedInCell(int cell_index, SlotRequestClass request_class, RunTime time) const;
  std::vector<SlotUsage> SumSlotUsage(RunTime time,
                                      const std::map<NodeId, const NodeSampleRecord*>& latest_samples) const;

  const RunHistory& history_;
  const ClusterTimeline* const deployment_ = nullptr;
  const std::shared_ptr<SharedData> shared_;
  const CallScope scope_;
  const ScopedFaults faults_;
  std::vector<Transition> transitions_;  // By time.
};

// The resolution of `GetSlotUsage`.
inline constexpr TimeDelta kSlotUsageStep = 250ms;

}  // namespace ronde::tools
