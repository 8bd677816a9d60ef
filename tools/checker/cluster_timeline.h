#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "tools/history/run_history.h"

namespace ronde::tools {

// Decides how many of the free slots admission may withhold from a request.
enum class SlotRequestClass : uint8_t { kFailover, kComposite, kTranscode };

// The applied node events and the node samples of a run, by time. Intervals are closed.
class ClusterTimeline {
 public:
  struct SlotUsage {
    int64_t used_count = 0;
    int64_t total_count = 0;
    int64_t largest_node_count = 0;  // The most slots of one node.
  };

  // The application or the undo of a node event.
  struct Transition {
    RunTime time{};
    EventAction action{};
    bool is_undo = false;
  };

  explicit ClusterTimeline(const RunHistory& history);

  std::optional<Transition> FindLatestTransition(RunTime time) const;
  // Return true if an event is in effect at some time of the interval, on any host or on `node_id`.
  bool HasFault(RunTime start, RunTime end) const;
  bool HasFault(NodeId node_id, RunTime start, RunTime end) const;
  bool HasNodeFault(RunTime start, RunTime end) const;
  // Returns the first time, from `time` on, at which no fault has been in effect for `margin`.
  RunTime FindRecoveryTime(RunTime time, TimeDelta margin) const;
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
  // Counts the nodes that are present, reach etcd and have a working disk.
  int CountWritableNodes(RunTime time) const;
  // Returns true if the interval overlaps an outage, or the resume deadline of an event that can interrupt
  // video.
  bool IsFailingOver(RunTime start, RunTime end) const;
  // Counts the nodes that are killed, paused, partitioned or drained at `time`.
  int CountAbsentNodes(RunTime time) const;
  // If events take away the control hosts' quorum or most nodes at some time of the interval, returns when
  // both are back, or the end of the run. With `has_overlapping_faults`, each further fault that can
  // interrupt video counts like the end of an outage, and both start the interval again.
  std::optional<RunTime> FindOutageEnd(RunTime start, RunTime end) const;
  // Returns true if, at some time of the interval, the monitors' majority is absent and half the nodes are
  // absent. The remaining nodes cannot tell that from being cut
  // off, and must stop writing. That lasts up to 1 s beyond the monitors' return.
  bool IsLeaseUnobtainable(RunTime start, RunTime end) const;

  // Sums the latest samples of the nodes that are present and reach etcd.
  SlotUsage GetSlotUsage(RunTime time) const;
  // Returns true if, at some time of the interval, no more slots are free than admission may withhold.
  bool IsBudgetExhausted(SlotRequestClass request_class, RunTime start, RunTime end) const;

 private:
  using EventFilter = bool (*)(const WorkloadEvent&);

  std::vector<const NodeEventRecord*> FindEvents(EventFilter filter, RunTime start, RunTime end) const;
  std::set<NodeId> FindNodes(EventFilter filter, RunTime start, RunTime end) const;
  std::set<NodeId> FindNodesOrOverloadedOnes(EventFilter filter, RunTime start, RunTime end) const;
  bool IsControlMajorityAbsent(RunTime time) const;
  SlotUsage SumSlotUsage(RunTime time, const std::map<NodeId, const NodeSampleRecord*>& latest_samples) const;

  const RunHistory& history_;
  std::vector<Transition> transitions_;  // By time.
  // For each slowdown, the nodes that it leaves with less capacity than they have admitted.
  std::map<const NodeEventRecord*, std::vector<NodeId>> overloaded_nodes_;
  std::map<RunTime, SlotUsage> slot_usages_;
};

// The resolution of `GetSlotUsage`.
inline constexpr TimeDelta kSlotUsageStep = 250ms;

}  // namespace ronde::tools
