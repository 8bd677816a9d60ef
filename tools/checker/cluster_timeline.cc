#include "tools/checker/cluster_timeline.h"

#include <algorithm>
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

// Later than any run, and small enough to add to.
constexpr RunTime kNeverTime = RunTime::max() / 2;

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
  return RemovesHosts(event) && event.action != EventAction::kDrainNode;
}

bool AffectsPackets(const WorkloadEvent& event) {
  return RemovesHosts(event) || event.action == EventAction::kSlowNode ||
         event.action == EventAction::kImpairNetwork || event.action == EventAction::kPartitionLink ||
         event.action == EventAction::kPartitionControl;
}

bool DisconnectsNode(const WorkloadEvent& event) {
  return RemovesHostsFromMetadata(event) || CanStopWriter(event) ||
         event.action == EventAction::kPartitionLink || event.action == EventAction::kPartitionControl;
}

// Live video depends on no disk and no wall clock.
bool CanInterruptVideo(EventAction action) {
  return action != EventAction::kFillDisk && action != EventAction::kCorruptDisk &&
         action != EventAction::kFailSync && action != EventAction::kSlowDisk &&
         action != EventAction::kSkewNodeClock;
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

bool IsControlMajority(const std::vector<const NodeEventRecord*>& events) {
  return 2 * CollectIds(events, &NodeEventRecord::control_host_indexes).size() > kWorkloadControlHostCount;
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

ClusterTimeline::ClusterTimeline(const RunHistory& history) : history_(history) {
  for (const NodeEventRecord& event : history.node_events) {
    const EventAction action = history.plan.events.at(event.event_index).definition.action;
    transitions_.push_back({event.apply_time, action});
    if (event.undo_time) transitions_.push_back({*event.undo_time, action, true});
    if (action == EventAction::kSlowNode) overloaded_nodes_[&event] = ListOverloadedNodes(history, event);
  }
  std::ranges::stable_sort(transitions_, {}, &Transition::time);

  std::map<NodeId, const NodeSampleRecord*> latest_samples;
  auto sample = history.node_samples.begin();
  for (RunTime time{}; time <= history.plan.workload.duration; time += kSlotUsageStep) {
    for (; sample != history.node_samples.end() && sample->time <= time; ++sample) {
      latest_samples[sample->node.id] = &*sample;
    }
    slot_usages_[time] = SumSlotUsage(time, latest_samples);
  }
}

std::optional<ClusterTimeline::Transition> ClusterTimeline::FindLatestTransition(RunTime time) const {
  const auto next = std::ranges::upper_bound(transitions_, time, {}, &Transition::time);
  return next == transitions_.begin() ? std::nullopt : std::optional(*std::prev(next));
}

bool ClusterTimeline::HasFault(RunTime start, RunTime end) const {
  return std::ranges::any_of(history_.node_events,
                             [&](const NodeEventRecord& event) { return IsInEffect(event, start, end); });
}

bool ClusterTimeline::HasFault(NodeId node_id, RunTime start, RunTime end) const {
  return std::ranges::any_of(history_.node_events, [&](const NodeEventRecord& event) {
    return IsInEffect(event, start, end) && std::ranges::count(event.node_ids, node_id) > 0;
  });
}

bool ClusterTimeline::HasNodeFault(RunTime start, RunTime end) const {
  return std::ranges::any_of(history_.node_events, [&](const NodeEventRecord& event) {
    return IsInEffect(event, start, end) && !event.node_ids.empty();
  });
}

RunTime ClusterTimeline::FindRecoveryTime(RunTime time, TimeDelta margin) const {
  // The events are in the order of their application.
  for (const NodeEventRecord& event : history_.node_events) {
    if (IsInEffect(event, time - margin, time + margin)) time = std::max(time, GetEndTime(event) + margin);
  }
  return time;
}

bool ClusterTimeline::IsMetadataDown(RunTime start, RunTime end) const {
  std::vector<const NodeEventRecord*> host_events;
  for (const NodeEventRecord& event : history_.node_events) {
    if (event.apply_time > start || event.undo_time.value_or(RunTime::max()) <= end) continue;
    const EventAction action = history_.plan.events[event.event_index].definition.action;
    if (action == EventAction::kStopMetadata) return true;
    if (action != EventAction::kPartitionControl) host_events.push_back(&event);
  }
  return IsControlMajority(host_events);
}

bool ClusterTimeline::CanLoseNodeState(NodeId node_id, RunTime start, RunTime end) const {
  const std::vector<const NodeEventRecord*> events =
      FindEvents([](const WorkloadEvent&) { return true; }, start, end);
  const auto is_complete_drain = [this](const NodeEventRecord* event) {
    // The restart kills a node that still drains.
    return history_.plan.events[event->event_index].definition.action == EventAction::kDrainNode &&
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
  for (const NodeEventRecord& event : history_.node_events) {
    if (IsInEffect(event, start, end) && filter(history_.plan.events[event.event_index].definition))
      events.push_back(&event);
  }
  return events;
}

std::set<NodeId> ClusterTimeline::FindNodes(EventFilter filter, RunTime start, RunTime end) const {
  return CollectIds(FindEvents(filter, start, end), &NodeEventRecord::node_ids);
}

std::set<NodeId> ClusterTimeline::FindNodesOrOverloadedOnes(EventFilter filter, RunTime start,
                                                            RunTime end) const {
  std::set<NodeId> nodes = FindNodes(filter, start, end);
  for (const auto& [slowdown, node_ids] : overloaded_nodes_) {
    if (IsInEffect(*slowdown, start, end)) nodes.insert(node_ids.begin(), node_ids.end());
  }
  return nodes;
}

bool ClusterTimeline::CanStopNode(NodeId node_id, RunTime start, RunTime end) const {
  return FindNodesOrOverloadedOnes(CanStopWriter, start, end).contains(node_id);
}

bool ClusterTimeline::CanDelayPackets(NodeId node_id, RunTime start, RunTime end) const {
  return FindNodes(AffectsPackets, start, end).contains(node_id);
}

bool ClusterTimeline::CanDisconnectNode(NodeId node_id, RunTime start, RunTime end) const {
  return FindNodes(DisconnectsNode, start, end).contains(node_id);
}

bool ClusterTimeline::IsDraining(NodeId node_id, RunTime time) const {
  const auto is_drain = [](const WorkloadEvent& event) { return event.action == EventAction::kDrainNode; };
  return FindNodes(is_drain, time, time).contains(node_id);
}

int ClusterTimeline::CountWritableNodes(RunTime time) const {
  return history_.plan.workload.cluster.node_count - std::ssize(FindNodes(PreventsAppends, time, time));
}

bool ClusterTimeline::CanInterruptSaving(RunTime start, RunTime end) const {
  return IsOutage(start) || CountWritableNodes(start) < kReplicaCount ||
         std::ranges::any_of(
             transitions_,
             [&](const Transition& transition) {
               return !transition.is_undo && transition.action != EventAction::kSkewNodeClock &&
                      start <= transition.time && transition.time <= end;
             });
}

int ClusterTimeline::CountAbsentNodes(RunTime time) const {
  return FindNodes(RemovesHosts, time, time).size();
}

bool ClusterTimeline::IsControlMajorityAbsent(RunTime time) const {
  return IsControlMajority(FindEvents(RemovesHosts, time, time));
}

bool ClusterTimeline::IsLeaseUnobtainable(RunTime start, RunTime end) const {
  const auto are_both_absent = [&](RunTime time) {
    return IsControlMajorityAbsent(time) &&
           2 * CountAbsentNodes(time) >= history_.plan.workload.cluster.node_count;
  };
  const auto holds_from = [&](RunTime time) {
    if (start <= time && time <= end && are_both_absent(time)) return true;
    const bool have_hosts_restarted = are_both_absent(time - 1us) && !IsControlMajorityAbsent(time);
    return have_hosts_restarted && time <= end && start < time + kElectionAllowance;
  };
  return are_both_absent(start) || std::ranges::any_of(transitions_, holds_from, &Transition::time);
}

bool ClusterTimeline::IsOutage(RunTime time) const {
  return !FindEvents(RemovesMetadataQuorum, time, time).empty() ||
         IsControlMajority(FindEvents(RemovesHostsFromMetadata, time, time)) ||
         2 * std::ssize(FindNodesOrOverloadedOnes(RemovesHostsFromMetadata, time, time)) >
             history_.plan.workload.cluster.node_count;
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

ClusterTimeline::SlotUsage ClusterTimeline::SumSlotUsage(
    RunTime time, const std::map<NodeId, const NodeSampleRecord*>& latest_samples) const {
  const std::set<NodeId> absent_nodes = FindNodes(RemovesHostsFromMetadata, time, time);
  SlotUsage usage;
  for (const auto& [node_id, sample] : latest_samples) {
    if (time - sample->time > kMaxSampleAge || absent_nodes.contains(node_id)) continue;
    usage.used_count += sample->slots_used;
    usage.total_count += sample->slots_total;
    usage.largest_node_count = std::max<int64_t>(usage.largest_node_count, sample->slots_total);
  }
  return usage;
}

ClusterTimeline::SlotUsage ClusterTimeline::GetSlotUsage(RunTime time) const {
  return std::prev(slot_usages_.upper_bound(std::max(time, RunTime{})))->second;
}

bool ClusterTimeline::IsBudgetExhausted(SlotRequestClass request_class, RunTime start, RunTime end) const {
  const WorkloadCluster& cluster = history_.plan.workload.cluster;
  const int reserved_node_count = request_class == SlotRequestClass::kFailover  ? 0
                                  : cluster.node_count < kLargeClusterNodeCount ? 1
                                                                                : 2;
  for (RunTime time = start; time <= end; time += kSlotUsageStep) {
    const SlotUsage usage = GetSlotUsage(time);
    const int64_t withheld_count =
        reserved_node_count * usage.largest_node_count +
        (request_class == SlotRequestClass::kTranscode ? 2 : 1) * (usage.total_count / kSlotsPerMarginSlot);
    const bool has_samples = usage.total_count > 0 || cluster.encoder_slots == 0;
    if (has_samples && usage.total_count - usage.used_count <= withheld_count) return true;
  }
  return false;
}

}  // namespace ronde::tools
