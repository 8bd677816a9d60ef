#pragma once

#include <map>
#include <optional>
#include <vector>

#include "tools/history/run_history.h"

namespace ronde::tools {

// The applied node events and the node samples of a run, by time. Intervals are closed.
class ClusterTimeline {
 public:
  struct SlotUsage {
    int64_t used_count = 0;
    int64_t total_count = 0;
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
  // Returns true if the interval overlaps an outage, or the resume deadline of an event that can interrupt
  // video.
  bool IsFailingOver(RunTime start, RunTime end) const;
  // Counts the nodes that are killed, paused, partitioned or drained at `time`.
  int CountAbsentNodes(RunTime time) const;
  // If events take away the control hosts' quorum or most nodes at some time of the interval, returns when
  // both are back, or the end of the run. With `has_overlapping_faults`, each further fault that can
  // interrupt video counts like the end of an outage, and both start the interval again.
  std::optional<RunTime> FindOutageEnd(RunTime start, RunTime end) const;
  // Returns true if, at some time of the interval, both the monitors' majority and half the nodes are absent.
  // The remaining nodes cannot tell that from being cut off, and must stop writing. That lasts up to 1 s
  // beyond the monitors' return.
  bool IsLeaseUnobtainable(RunTime start, RunTime end) const;

  // Sums the latest samples of the nodes that are not absent.
  SlotUsage GetSlotUsage(RunTime time) const;
  // Returns true if, at some time of the interval, no more slots are free than admission may hold in reserve.
  bool IsBudgetExhausted(RunTime start, RunTime end) const;

 private:
  std::vector<const NodeEventRecord*> FindRemovals(RunTime time) const;
  bool IsControlMajorityAbsent(RunTime time) const;
  bool IsOutage(RunTime time) const;
  SlotUsage SumSlotUsage(RunTime time, const std::map<NodeId, const NodeSampleRecord*>& latest_samples) const;

  const RunHistory& history_;
  std::vector<Transition> transitions_;  // By time.
  std::map<RunTime, SlotUsage> slot_usages_;
};

// The resolution of `GetSlotUsage`.
inline constexpr TimeDelta kSlotUsageStep = 250ms;

}  // namespace ronde::tools
