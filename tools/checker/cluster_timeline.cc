#include "tools/checker/cluster_timeline.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <set>

#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Nodes are sampled at least once per second; an older sample is from a node that stopped answering.
constexpr TimeDelta kMaxSampleAge = 2s;

// Restarted control hosts grant no lease until etcd has elected a leader.
constexpr TimeDelta kElectionAllowance = 1s;

// The failover reserve is one node's slots, or two from this size on.
constexpr int kLargeClusterNodeCount = 12;
// The nodes are sampled at different times, so the sum can miss this share of the slots in use. Phone
// renditions stop that much before composites.
constexpr int kSlotsPerMarginSlot = 50;

constexpr int kReplicaCount = 3;
// An append is a write and a sync, which together must take less than the writer's timeout.
constexpr TimeDelta kMinFailingDiskDelay = 200ms;
// A lease lasts about 500 ms, and the answers of three of the five monitors renew it.
constexpr TimeDelta kMinLeaseBreakingDelay = 100ms;
constexpr double kMinLeaseBreakingLossPercent = 20;

RunTime GetEndTime(const NodeEventRecord& event) {
  return event.rebuild_time.value_or(event.undo_time.value_or(kNeverTime));
}

bool IsInEffect(const NodeEventRecord& event, RunTime start, RunTime end) {
  return event.apply_time <= end && (start < GetEndTime(event) || !event.undo_time);
}

// The loss of a cell is a DeploymentOutage, after which its calls no longer depend on its hosts.
bool RemovesHosts(const WorkloadEvent& event) {
  const EventAction action = event.action;
  if (action == EventAction::kPartitionControl) return 2 * event.peer_count > kWorkloadControlHostCount;
  return action == EventAction::kKillNode || action == EventAction::kPauseNode ||
         action == EventAction::kPartitionNode || action == EventAction::kDrainNode ||
         action == EventAction::kKillMetadata || action == EventAction::kPartitionZone;
}

// The node takes no new work.
bool RemovesHostsFromMetadata(const WorkloadEvent& event) {
  return RemovesHosts(event) || event.action == EventAction::kPartitionMetadata ||
         event.action == EventAction::kStallWatch || event.action == EventAction::kStallMetadata;
}

bool PreventsAppends(const WorkloadEvent& event) {
  return RemovesHostsFromMetadata(event) || event.action == EventAction::kFillDisk ||
         event.action == EventAction::kFailSync ||
         (event.action == EventAction::kSlowDisk && event.delay >= kMinFailingDiskDelay);
}

// A draining node writes until its successor has taken over.
bool CanStopWriter(const WorkloadEvent& event) {
  if (event.action == EventAction::kImpairNetwork) {
    // `ronde check --faults` does not know the parameters.
    const bool is_unspecified = event.delay + event.jitter == 0us &&
                                event.loss_percent + event.duplicate_percent + event.reorder_percent == 0;
    return is_unspecified || event.delay + event.jitter >= kMinLeaseBreakingDelay ||
           event.loss_percent >= kMinLeaseBreakingLossPercent;
  }
  return event.action == EventAction::kKillCell ||
         (RemovesHosts(event) && event.action != EventAction::kDrainNode);
}

bool AffectsPackets(const WorkloadEvent& event) {
  return RemovesHosts(event) || event.action == EventAction::kSlowNode ||
         event.action == EventAction::kImpairNetwork || event.action == EventAction::kPartitionLink ||
         event.action == EventAction::kPartitionControl || IsDeploymentAction(event.action);
}

bool DisconnectsNode(const WorkloadEvent& event) {
  return RemovesHostsFromMetadata(event) || CanStopWriter(event) ||
         event.action == EventAction::kPartitionLink || event.action == EventAction::kPartitionControl ||
         event.action == EventAction::kPartitionRegion;
}

// Live video depends on no disk and no wall clock.
bool CanInterruptVideo(EventAction action) {
  return action != EventAction::kFillDisk && action != EventAction::kCorruptDisk &&
         action != EventAction::kFailSync && action != EventAction::kSlowDisk &&
         action != EventAction::kSkewNodeClock && action != EventAction::kKillDirectory;
}

// A recording needs only its home cell.
bool CanInterruptRecording(EventAction action) {
  return action != EventAction::kSkewNodeClock && !AffectsRegionLinks(action) &&
         action != EventAction::kKillDirectory;
}

// Transactions time out when etcd has no quorum.
bool RemovesMetadataQuorum(const WorkloadEvent& event) {
  return event.action == EventAction::kStopMetadata ||
         (event.action == EventAction::kImpairMetadata && event.loss_percent > 0);
}

template <typename Id>
std::set<Id> CollectIds(const std::vector<const NodeEventRecord*>& events,
                        std::vector<Id> NodeEventRecord::* ids) {
  std::set<Id> result;
  for (const NodeEventRecord* event : events) result.insert((event->*ids).begin(), (event->*ids).end());
  return result;
}

bool IsControlMajority(const std::vector<const NodeEventRecord*>& events, int cell_index) {
  return 2 * std::ranges::count(CollectIds(events, &NodeEventRecord::control_host_indexes), cell_index,
                                DeploymentLayout::GetCellOfControlHost) >
         kWorkloadControlHostCount;
}

// Returns the nodes whose load just before `slowdown` no longer fits their cores. Later load is theirs to
// refuse.
std::vector<NodeId> ListOverloadedNodes(const RunHistory& history, const NodeEventRecord& slowdown) {
  const double factor = history.plan.events.at(slowdown.event_index).definition.slowdown_factor;
  std::vector<NodeId> node_ids;
  for (const NodeLoadRecord& load : history.simulation.node_loads) {
    if (load.time > slowdown.apply_time || load.time <= slowdown.apply_time - 1s ||
        std::ranges::count(slowdown.node_ids, load.node_id) == 0)
      continue;
    const double core_count =
        factor * ToSeconds(load.main_thread_time + load.media_thread_time + load.encoder_time);
    if (factor * ToSeconds(load.main_thread_time) > 1 ||
        core_count > history.plan.workload.cluster.node_core_count.value_or(HUGE_VAL))
      node_ids.push_back(load.node_id);
  }
  return node_ids;
}

}  // namespace

ClusterTimeline::ClusterTimeline(const RunHistory& history)
    : history_(history),
      shared_(std::make_shared<SharedData>(DeploymentLayout(history.plan.workload.cluster))),
      scope_(CreateDeploymentScope(GetLayout())),
      faults_(SelectFaults(history, GetLayout(), scope_)) {
  ListTransitions();
  for (const NodeEventRecord& event : faults_.events) {
    if (GetDefinition(event).action == EventAction::kSlowNode)
      shared_->overloaded_nodes[event.event_index] = ListOverloadedNodes(history, event);
  }
  std::map<NodeId, const NodeSampleRecord*> latest_samples;
  auto sample = history.node_samples.begin();
  for (RunTime time{}; time <= history.plan.workload.duration; time += kSlotUsageStep) {
    for (; sample != history.node_samples.end() && sample->time <= time; ++sample) {
      latest_samples[sample->node.id] = &*sample;
    }
    shared_->slot_usages[time] = SumSlotUsage(time, latest_samples);
  }
}

ClusterTimeline::ClusterTimeline(const ClusterTimeline& deployment, const CallScope& scope)
    : history_(deployment.history_),
      deployment_(&deployment),
      shared_(deployment.shared_),
      scope_(GetLayout().CountCells() == 1 ? deployment.scope_ : scope),
      faults_(SelectFaults(history_, GetLayout(), scope_)) {
  ListTransitions();
}

void ClusterTimeline::ListTransitions() {
  for (const NodeEventRecord& event : faults_.events) {
    const EventAction action = GetDefinition(event).action;
    transitions_.push_back({event.apply_time, action});
    if (event.undo_time) transitions_.push_back({*event.undo_time, action, true});
  }
  for (const DeploymentOutage& outage : faults_.outages) {
    if (outage.end < kNeverTime) transitions_.push_back({outage.end, outage.action, true});
  }
  std::ranges::stable_sort(transitions_, {}, &Transition::time);
}

std::vector<int> ClusterTimeline::ListCells(RunTime time) const {
  std::vector<int> cell_indexes;
  for (int index = 0; index < GetLayout().CountCells(); ++index) {
    // A client that an outage has cost its connection waits for that cell, or finds another.
    if (scope_.IsPresentInCell(index, time - kResumeDeadline, time)) cell_indexes.push_back(index);
  }
  return cell_indexes;
}

int ClusterTimeline::CountNodesInCell(const std::set<NodeId>& node_ids, int cell_index) const {
  return std::ranges::count_if(
      node_ids, [&](NodeId node_id) { return GetLayout().GetCellOfNode(node_id) == cell_index; });
}

TimeDelta ClusterTimeline::GetMaxRoundTrip() const {
  TimeDelta round_trip{};
  for (const RegionLink& link : history_.plan.workload.cluster.region_links)
    round_trip = std::max(round_trip, link.round_trip);
  return round_trip;
}

std::optional<ClusterTimeline::Transition> ClusterTimeline::FindLatestTransition(RunTime time) const {
  const auto next = std::ranges::upper_bound(transitions_, time, {}, &Transition::time);
  return next == transitions_.begin() ? std::nullopt : std::optional(*std::prev(next));
}

bool ClusterTimeline::HasFault(RunTime start, RunTime end) const {
  return std::ranges::any_of(faults_.events,
                             [&](const NodeEventRecord& event) { return IsInEffect(event, start, end); });
}

bool ClusterTimeline::HasFault(NodeId node_id, RunTime start, RunTime end) const {
  return std::ranges::any_of(faults_.events, [&](const NodeEventRecord& event) {
    return IsInEffect(event, start, end) && std::ranges::count(event.node_ids, node_id) > 0;
  });
}

bool ClusterTimeline::HasFaultInRegions(RunTime start, RunTime end) const {
  const auto is_in_regions = [](const WorkloadEvent& event) {
    return event.action != EventAction::kPartitionRegion && event.action != EventAction::kKillDirectory;
  };
  return !FindEvents(is_in_regions, start, end).empty();
}

bool ClusterTimeline::HasNodeFault(RunTime start, RunTime end) const {
  return std::ranges::any_of(faults_.events, [&](const NodeEventRecord& event) {
    return IsInEffect(event, start, end) && !event.node_ids.empty();
  });
}

RunTime ClusterTimeline::FindRecoveryTime(RunTime time, TimeDelta margin) const {
  // The events are in the order of their application.
  for (const NodeEventRecord& event : faults_.events) {
    if (IsInEffect(event, time - margin, time + margin)) time = std::max(time, GetEndTime(event) + margin);
  }
  return time;
}

RunTime ClusterTimeline::FindReconnectionTime(RunTime time, TimeDelta margin) const {
  for (const NodeEventRecord& event : faults_.events) {
    if (CanInterruptVideo(GetDefinition(event).action) && IsInEffect(event, time - margin, time + margin))
      time = std::max(time, GetEndTime(event) + margin);
  }
  return time;
}

bool ClusterTimeline::IsMetadataDown(RunTime start, RunTime end) const {
  // A call with another home, earlier or later, may have used that one's etcd.
  if (scope_.homes.size() != 1) return false;
  const int cell_index = scope_.homes.front().cell_index;
  std::vector<const NodeEventRecord*> host_events;
  for (const NodeEventRecord& event : faults_.events) {
    if (event.apply_time > start || event.undo_time.value_or(RunTime::max()) <= end) continue;
    const EventAction action = GetDefinition(event).action;
    if (action == EventAction::kStopMetadata && GetLayout().IsCellInScope(GetDefinition(event), cell_index))
      return true;
    if (action != EventAction::kPartitionControl && action != EventAction::kKillCell)
      host_events.push_back(&event);
  }
  return IsControlMajority(host_events, cell_index);
}

bool ClusterTimeline::CanLoseNodeState(NodeId node_id, RunTime start, RunTime end) const {
  const std::vector<const NodeEventRecord*> events =
      FindEvents([](const WorkloadEvent&) { return true; }, start, end);
  const auto is_complete_drain = [this](const NodeEventRecord* event) {
    // The restart kills a node that still drains.
    return GetDefinition(*event).action == EventAction::kDrainNode &&
           event->undo_time.value_or(kNeverTime) - event->apply_time > kResumeDeadline;
  };
  return CanDisconnectNode(node_id, start, end) && !std::ranges::all_of(events, is_complete_drain);
}

bool ClusterTimeline::IsFailingOver(RunTime start, RunTime end) const {
  return IsOutage(start) || std::ranges::any_of(transitions_, [&](const Transition& transition) {
           return CanInterruptVideo(transition.action) && start - kResumeDeadline <= transition.time &&
                  transition.time <= end;
         });
}

std::vector<const NodeEventRecord*> ClusterTimeline::FindEvents(EventFilter filter, RunTime start,
                                                                RunTime end) const {
  std::vector<const NodeEventRecord*> events;
  for (const NodeEventRecord& event : faults_.events) {
    if (IsInEffect(event, start, end) && filter(GetDefinition(event))) events.push_back(&event);
  }
  return events;
}

std::set<NodeId> ClusterTimeline::FindNodes(EventFilter filter, RunTime start, RunTime end) const {
  return CollectIds(FindEvents(filter, start, end), &NodeEventRecord::node_ids);
}

std::set<NodeId> ClusterTimeline::FindNodesOrOverloadedOnes(EventFilter filter, RunTime start,
                                                            RunTime end) const {
  std::set<NodeId> nodes = FindNodes(filter, start, end);
  for (const NodeEventRecord& event : faults_.events) {
    const auto overloaded = shared_->overloaded_nodes.find(event.event_index);
    if (overloaded != shared_->overloaded_nodes.end() && IsInEffect(event, start, end))
      nodes.insert(overloaded->second.begin(), overloaded->second.end());
  }
  return nodes;
}

bool ClusterTimeline::HasEventOnNode(EventFilter filter, NodeId node_id, RunTime start, RunTime end) const {
  return std::ranges::any_of(faults_.events, [&](const NodeEventRecord& event) {
    return IsInEffect(event, start, end) && filter(GetDefinition(event)) &&
           std::ranges::count(event.node_ids, node_id) > 0;
  });
}

bool ClusterTimeline::CanStopNode(NodeId node_id, RunTime start, RunTime end) const {
  const auto no_event = [](const WorkloadEvent&) { return false; };
  return HasEventOnNode(CanStopWriter, node_id, start, end) ||
         FindNodesOrOverloadedOnes(no_event, start, end).contains(node_id);
}

bool ClusterTimeline::CanDelayPackets(NodeId node_id, RunTime start, RunTime end) const {
  return HasEventOnNode(AffectsPackets, node_id, start, end);
}

bool ClusterTimeline::CanDisconnectNode(NodeId node_id, RunTime start, RunTime end) const {
  return HasEventOnNode(DisconnectsNode, node_id, start, end);
}

bool ClusterTimeline::IsDraining(NodeId node_id, RunTime time) const {
  const auto is_drain = [](const WorkloadEvent& event) { return event.action == EventAction::kDrainNode; };
  return HasEventOnNode(is_drain, node_id, time, time);
}

int ClusterTimeline::CountWritableNodes(RunTime time) const {
  const std::set<NodeId> failed_nodes = FindNodes(PreventsAppends, time, time);
  const std::optional<int> home_cell = scope_.FindHomeCell(time);
  int count = INT_MAX;
  for (const int cell_index : home_cell ? std::vector{*home_cell} : ListCells(time))
    count = std::min(count, CountCellNodes(cell_index) - CountNodesInCell(failed_nodes, cell_index));
  return count;
}

bool ClusterTimeline::CanInterruptSaving(RunTime start, RunTime end) const {
  return IsOutage(start) || CountWritableNodes(start) < kReplicaCount ||
         std::ranges::any_of(
             transitions_,
             [&](const Transition& transition) {
               return !transition.is_undo && CanInterruptRecording(transition.action) &&
                      start <= transition.time && transition.time <= end;
             });
}

bool ClusterTimeline::IsLeaseUnobtainable(RunTime start, RunTime end) const {
  return !faults_.events.empty() && std::ranges::any_of(ListCells(start), [&](int cell_index) {
    return IsLeaseUnobtainableInCell(cell_index, start, end);
  });
}

bool ClusterTimeline::IsLeaseUnobtainableInCell(int cell_index, RunTime start, RunTime end) const {
  const auto is_control_majority_absent = [&](RunTime time) {
    return IsControlMajority(FindEvents(RemovesHosts, time, time), cell_index);
  };
  const auto are_both_absent = [&](RunTime time) {
    return is_control_majority_absent(time) &&
           2 * CountNodesInCell(FindNodes(RemovesHosts, time, time), cell_index) >=
               CountCellNodes(cell_index);
  };
  const auto holds_from = [&](RunTime time) {
    if (start <= time && time <= end && are_both_absent(time)) return true;
    const bool have_hosts_restarted = are_both_absent(time - 1us) && !is_control_majority_absent(time);
    return have_hosts_restarted && time <= end && start < time + kElectionAllowance;
  };
  return are_both_absent(start) || std::ranges::any_of(transitions_, holds_from, &Transition::time);
}

bool ClusterTimeline::IsOutage(RunTime time) const {
  const auto is_in_outage = [&](const DeploymentOutage& outage) {
    return outage.start <= time && (time < outage.end || outage.end >= kNeverTime);
  };
  const auto has_outage = [&](int cell_index) {
    const auto is_in_cell = [&](const NodeEventRecord* event) {
      return GetLayout().IsCellInScope(GetDefinition(*event), cell_index);
    };
    return std::ranges::any_of(FindEvents(RemovesMetadataQuorum, time, time), is_in_cell) ||
           IsControlMajority(FindEvents(RemovesHostsFromMetadata, time, time), cell_index) ||
           2 * CountNodesInCell(FindNodesOrOverloadedOnes(RemovesHostsFromMetadata, time, time), cell_index) >
               CountCellNodes(cell_index);
  };
  return std::ranges::any_of(faults_.outages, is_in_outage) ||
         (HasFault(time, time) && std::ranges::any_of(ListCells(time), has_outage));
}

std::optional<RunTime> ClusterTimeline::FindOutageEnd(RunTime start, RunTime end) const {
  const TimeDelta duration = end - start;
  bool is_outage = IsOutage(start);
  std::optional<RunTime> outage_end;
  for (const Transition& transition : transitions_) {
    if (transition.time <= start) continue;
    if (!is_outage && transition.time > end) break;
    const bool was_outage = std::exchange(is_outage, IsOutage(transition.time));
    const bool restarts_deadline =
        history_.plan.workload.has_overlapping_faults &&
        (was_outage || (!transition.is_undo && CanInterruptVideo(transition.action)));
    if (was_outage || restarts_deadline) outage_end = transition.time;
    if (restarts_deadline) end = transition.time + duration;
  }
  return is_outage ? history_.plan.workload.duration : outage_end;
}

std::vector<ClusterTimeline::SlotUsage> ClusterTimeline::SumSlotUsage(
    RunTime time, const std::map<NodeId, const NodeSampleRecord*>& latest_samples) const {
  const auto is_absent = [](const WorkloadEvent& event) {
    return RemovesHostsFromMetadata(event) || event.action == EventAction::kKillCell;
  };
  const std::set<NodeId> absent_nodes = FindNodes(is_absent, time, time);
  std::vector<SlotUsage> usages(GetLayout().CountCells());
  for (const auto& [node_id, sample] : latest_samples) {
    if (time - sample->time > kMaxSampleAge || absent_nodes.contains(node_id)) continue;
    usages[GetLayout().GetCellOfNode(node_id)].AddUsage(
        {sample->slots_used, sample->slots_total, sample->slots_total});
  }
  return usages;
}

const std::vector<ClusterTimeline::SlotUsage>& ClusterTimeline::GetCellSlotUsages(RunTime time) const {
  return std::prev(shared_->slot_usages.upper_bound(std::max(time, RunTime{})))->second;
}

ClusterTimeline::SlotUsage ClusterTimeline::GetSlotUsage(RunTime time) const {
  if (const std::optional<int> home_cell = scope_.FindHomeCell(time))
    return GetCellSlotUsages(time)[*home_cell];
  SlotUsage sum;
  for (const SlotUsage& usage : GetCellSlotUsages(time)) sum.AddUsage(usage);
  return sum;
}

bool ClusterTimeline::IsBudgetExhaustedInCell(int cell_index, SlotRequestClass request_class,
                                              RunTime time) const {
  const int reserved_node_count = request_class == SlotRequestClass::kFailover          ? 0
                                  : CountCellNodes(cell_index) < kLargeClusterNodeCount ? 1
                                                                                        : 2;
  const SlotUsage& usage = GetCellSlotUsages(time)[cell_index];
  const int64_t withheld_count =
      reserved_node_count * usage.largest_node_count +
      (request_class == SlotRequestClass::kTranscode ? 2 : 1) * (usage.total_count / kSlotsPerMarginSlot);
  const bool has_samples = usage.total_count > 0 || history_.plan.workload.cluster.encoder_slots == 0;
  return has_samples && usage.total_count - usage.used_count <= withheld_count;
}

bool ClusterTimeline::IsBudgetExhausted(SlotRequestClass request_class, RunTime start, RunTime end) const {
  for (RunTime time = start; time <= end; time += kSlotUsageStep) {
    for (const CellPresence& home : scope_.homes) {
      if (home.start <= time && time <= home.end &&
          IsBudgetExhaustedInCell(home.cell_index, request_class, time))
        return true;
    }
  }
  return false;
}

}  // namespace ronde::tools
