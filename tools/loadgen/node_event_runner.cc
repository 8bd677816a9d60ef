#include "tools/loadgen/node_event_runner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "tools/loadgen/random_draw.h"
#include "tools/loadgen/target_selection.h"

namespace ronde::tools {
namespace {

bool StopsNode(const WorkloadEvent* event) {
  return event->action == EventAction::kKillNode || event->action == EventAction::kPauseNode ||
         event->action == EventAction::kDrainNode || event->action == EventAction::kKillCell;
}

// The order depends on the workload's seed and the event only, in real runs too.
std::vector<int> CreateRandomOrder(int count, uint64_t seed, uint32_t event_index) {
  std::vector<int> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  ShuffleElements(indexes, std::mt19937_64(seed * 1'000'003 + event_index));
  return indexes;
}

}  // namespace

NodeEventRunner::NodeEventRunner(Scheduler& scheduler, const RunClock& clock, ClusterDriver& driver,
                                 RunHistory& history, Callbacks callbacks)
    : scheduler_(scheduler),
      clock_(clock),
      driver_(driver),
      history_(history),
      layout_(history.plan.workload.cluster),
      callbacks_(std::move(callbacks)),
      active_node_events_(history.plan.workload.cluster.node_count),
      is_control_host_up_(layout_.CountControlHosts(), true) {
  const RunPlan& plan = history.plan;
  const auto old_disk_event = std::ranges::find(
      plan.events, EventDisk::kOld, [](const PlannedEvent& event) { return event.definition.disk; });
  if (old_disk_event != plan.events.end()) {
    const WorkloadEvent& event = old_disk_event->definition;
    ScheduleAction(std::min(plan.workload.warmup, event.time), [this, &event] {
      for (int node_index = 0; node_index < std::ssize(active_node_events_); ++node_index) {
        ReportFailure(event, driver_.SnapshotNodeDisk(node_index));
      }
    });
  }
  for (uint32_t event_index = 0; event_index < plan.events.size(); ++event_index) {
    const WorkloadEvent& event = plan.events[event_index].definition;
    if (event.backup_time)
      ScheduleAction(*event.backup_time,
                     [this, &event] { ReportFailure(event, driver_.SaveMetadataBackup()); });
    if (!IsClientAction(event.action)) ScheduleAction(event.time, [=, this] { ApplyEvent(event_index); });
  }
}

void NodeEventRunner::ScheduleAction(RunTime time, std::function<void()> action) {
  timers_.emplace_back(scheduler_, std::move(action)).StartAt(clock_.ToTimestamp(time));
}

void NodeEventRunner::ApplyEvent(uint32_t event_index) {
  const WorkloadEvent& event = history_.plan.events[event_index].definition;
  NodeEventRecord record = SelectTargets(event_index);
  if (record.node_ids.empty() && record.control_host_indexes.empty() && !SelectsNoHost(event.action)) {
    if (event.is_optional) return;
    return ReportFailure(event,
                         Error{ErrorCode::kNotFound,
                               fmt::format("target={} selects nothing that is up", GetName(event.target))});
  }
  record.apply_time = clock_.GetNow();
  SetEventActive(record, true);
  history_.node_events.push_back(std::move(record));
  if (!event.duration) return;
  ScheduleAction(event.time + *event.duration,
                 [this, &event, record_index = history_.node_events.size() - 1] {
                   if (event.backup_time) RestoreMetadata(event, record_index);
                   NodeEventRecord& applied_record = history_.node_events[record_index];
                   SetEventActive(applied_record, false);
                   applied_record.undo_time = clock_.GetNow();
                 });
}

void NodeEventRunner::RestoreMetadata(const WorkloadEvent& event, size_t record_index) {
  ReportFailure(event, driver_.RestoreMetadataBackup());
  callbacks_.rebuild_catalog([this, &event, record_index](const Status& status) {
    ReportFailure(event, status);
    history_.node_events[record_index].rebuild_time = clock_.GetNow();
  });
}

std::vector<NodeId> NodeEventRunner::PreviewTargets(uint32_t event_index) {
  const EventTarget target = history_.plan.events[event_index].definition.target;
  if (target == EventTarget::kMostEncodes || target == EventTarget::kMostParticipants)
    reserved_targets_.try_emplace(event_index);
  return SelectTargets(event_index).node_ids;
}

std::vector<int> NodeEventRunner::ListControlHosts(uint32_t event_index) const {
  std::vector<int> host_indexes =
      CreateRandomOrder(layout_.CountControlHosts(), history_.plan.workload.seed, event_index);
  std::erase_if(host_indexes, [&](int host_index) {
    return !is_control_host_up_[host_index] ||
           !layout_.IsCellInScope(history_.plan.events[event_index].definition,
                                  DeploymentLayout::GetCellOfControlHost(host_index));
  });
  return host_indexes;
}

NodeEventRecord NodeEventRunner::SelectControlHosts(uint32_t event_index) {
  const WorkloadEvent& event = history_.plan.events[event_index].definition;
  std::vector<int> host_indexes = ListControlHosts(event_index);
  if (host_indexes.empty()) return {.event_index = event_index};
  const int cell_index = DeploymentLayout::GetCellOfControlHost(host_indexes.front());
  std::erase_if(host_indexes,
                [&](int index) { return DeploymentLayout::GetCellOfControlHost(index) != cell_index; });
  const auto leader = std::ranges::find(host_indexes, driver_.FindMetadataLeader(cell_index).value_or(-1));
  // An election replaces a stalled leader, so a stalled follower is the harder case.
  if (leader != host_indexes.end()) {
    std::iter_swap(
        event.action == EventAction::kKillMetadata ? host_indexes.begin() : std::prev(host_indexes.end()),
        leader);
  }
  host_indexes.resize(std::min<size_t>(host_indexes.size(), *event.count));
  return {.event_index = event_index, .control_host_indexes = {host_indexes.begin(), host_indexes.end()}};
}

// Hosts that are down belong to the zone too, and are cut off when they return.
NodeEventRecord NodeEventRunner::SelectPartitionedZone(uint32_t event_index) const {
  const Workload& workload = history_.plan.workload;
  const WorkloadEvent& event = history_.plan.events[event_index].definition;
  const int region_index = event.region_index.value_or(
      CreateRandomOrder(layout_.CountRegions(), workload.seed, event_index).front());
  const int zone_count =
      std::min<int>(workload.cluster.zone_count,
                    layout_.GetCell(layout_.GetCellOfNode(layout_.GetRegionNodes(region_index).back()))
                        .node_indexes.size());
  const int zone_index = CreateRandomOrder(zone_count, workload.seed, event_index).front();
  NodeEventRecord record{.event_index = event_index};
  for (int cell_index = 0; cell_index < layout_.CountCells(); ++cell_index) {
    const DeploymentLayout::Cell& cell = layout_.GetCell(cell_index);
    if (cell.region_index != region_index || !layout_.IsCellInScope(event, cell_index)) continue;
    for (const int index : cell.node_indexes) {
      if (layout_.GetZoneOfNode(index) == zone_index) record.node_ids.push_back(static_cast<NodeId>(index));
    }
    for (const int index : cell.control_host_indexes) {
      if (layout_.GetZoneOfControlHost(index) == zone_index) record.control_host_indexes.push_back(index);
    }
  }
  return record;
}

NodeEventRecord NodeEventRunner::SelectTargets(uint32_t event_index) {
  const RunPlan& plan = history_.plan;
  const PlannedEvent& planned_event = plan.events[event_index];
  const WorkloadEvent& event = planned_event.definition;
  const WorkloadCluster& cluster = plan.workload.cluster;
  NodeEventRecord record{.event_index = event_index};
  if (SelectsNoHost(event.action)) return record;
  if (SelectsControlHosts(event.action)) return SelectControlHosts(event_index);
  if (event.action == EventAction::kPartitionZone) return SelectPartitionedZone(event_index);

  TargetCandidates candidates{CreateRandomOrder(cluster.node_count, plan.workload.seed, event_index),
                              callbacks_.get_node_statuses(), layout_};
  std::erase_if(candidates.node_indexes, [&](int node_index) {
    return std::ranges::any_of(active_node_events_[node_index], StopsNode) ||
           !layout_.IsCellInScope(event, layout_.GetCellOfNode(node_index));
  });
  if (event.action == EventAction::kKillCell) {
    for (const int index : candidates.node_indexes) record.node_ids.push_back(static_cast<NodeId>(index));
    for (const int index : ListControlHosts(event_index)) record.control_host_indexes.push_back(index);
    return record;
  }
  if (planned_event.call_index) {
    candidates.call_id = plan.calls[*planned_event.call_index].call_id;
    candidates.replica_indexes = callbacks_.get_recording_replicas(*planned_event.call_index);
  }
  // A few calls that are kept together can leave a whole zone without a participant.
  if (event.target == EventTarget::kZone && cluster.GetNodePlacement() == PlacementStrategy::kTogether) {
    std::ranges::stable_partition(candidates.node_indexes, [&](int node_index) {
      return candidates.statuses[node_index] && candidates.statuses[node_index]->participant_count > 0;
    });
  }
  std::vector<int> node_indexes = SelectTargetNodes(event.target, *event.count, candidates);
  if (const auto reserved = reserved_targets_.find(event_index); reserved != reserved_targets_.end()) {
    const auto is_up = [&](int node_index) {
      return std::ranges::count(candidates.node_indexes, node_index) > 0;
    };
    if (reserved->second.empty() || !std::ranges::all_of(reserved->second, is_up))
      reserved->second = node_indexes;
    node_indexes = reserved->second;
  }
  if (event.action == EventAction::kPartitionLink && !node_indexes.empty()) {
    std::erase(candidates.node_indexes, node_indexes.front());
    const std::vector<int> peer_indexes = SelectTargetNodes(event.peer_target, event.peer_count, candidates);
    if (peer_indexes.empty()) return record;
    node_indexes.insert(node_indexes.end(), peer_indexes.begin(), peer_indexes.end());
  }
  for (const int node_index : node_indexes) record.node_ids.push_back(static_cast<NodeId>(node_index));

  const bool affects_control_hosts = StopsNode(&event) || event.action == EventAction::kPartitionNode;
  if (event.target == EventTarget::kZone && affects_control_hosts && !node_indexes.empty()) {
    for (const int host_index : ListControlHosts(event_index)) {
      if (layout_.GetZoneOfControlHost(host_index) == layout_.GetZoneOfNode(node_indexes.front()) &&
          layout_.GetCell(DeploymentLayout::GetCellOfControlHost(host_index)).region_index ==
              layout_.GetRegionOfNode(node_indexes.front())) {
        record.control_host_indexes.push_back(host_index);
      }
    }
  }
  return record;
}

void NodeEventRunner::SetEventActive(const NodeEventRecord& record, bool is_active) {
  const WorkloadEvent& event = history_.plan.events[record.event_index].definition;
  std::vector<uint32_t> node_indexes(record.node_ids.size());
  std::ranges::transform(record.node_ids, node_indexes.begin(),
                         [](NodeId node_id) { return ToInteger(node_id); });
  spdlog::debug("event {} action={} nodes={} control_hosts={}", is_active ? "applied" : "undone",
                GetName(event.action), node_indexes, record.control_host_indexes);
  if (NeedsSimulation(event.action))
    return ReportFailure(event, driver_.SetSimulatedFault(event, record, is_active));
  if (SelectsNoHost(event.action))
    return ReportFailure(event, driver_.SetDeploymentFault(event, record.event_index, is_active));
  for (const uint32_t host_index : record.control_host_indexes) {
    ReportFailure(event, UpdateControlHost(event, static_cast<int>(host_index), is_active));
  }
  for (const NodeId node_id : record.node_ids) {
    ReportFailure(event, UpdateNode(event, static_cast<int>(node_id), is_active));
  }
}

Status NodeEventRunner::UpdateNode(const WorkloadEvent& event, int node_index, bool is_active) {
  EventList& active_events = active_node_events_[node_index];
  if (is_active) {
    active_events.push_back(&event);
  } else {
    std::erase(active_events, &event);
  }
  // Events of one action may overlap on a node.
  bool is_any_active = false;
  bool is_any_two_way = false;
  TimeDelta total_clock_offset{};
  double max_slowdown_factor = 1;
  for (const WorkloadEvent* other : active_events) {
    if (other->action != event.action) continue;
    is_any_active = true;
    is_any_two_way |= !other->is_one_way;
    total_clock_offset += other->clock_offset;
    max_slowdown_factor = std::max(max_slowdown_factor, other->slowdown_factor);
  }

  switch (event.action) {
    case EventAction::kKillNode:
    case EventAction::kKillCell:
      if (!is_active) return driver_.RestartNode(node_index, event.disk);
      driver_.KillNode(node_index);
      return kOk;
    case EventAction::kDrainNode:
      if (!is_active) return driver_.RestartNode(node_index, EventDisk::kKept);
      driver_.DrainNode(node_index);
      return kOk;
    case EventAction::kPauseNode:
      driver_.SetNodePaused(node_index, is_active);
      return kOk;
    case EventAction::kPartitionNode:
      return driver_.SetNodePartition(node_index, is_any_active, is_any_two_way);
    case EventAction::kPartitionMetadata:
      return driver_.SetNodeMetadataPartition(node_index, is_any_active);
    case EventAction::kStallWatch:
      return driver_.SetNodeWatchStalled(node_index, is_any_active);
    case EventAction::kFailSync:
      return driver_.SetNodeSyncFailing(node_index, is_any_active);
    case EventAction::kSlowNode:
      return driver_.SetNodeSlowdown(node_index, max_slowdown_factor);
    case EventAction::kFillDisk:
      return driver_.SetNodeDiskFull(node_index, is_any_active);
    case EventAction::kSkewNodeClock:
      return driver_.SetNodeClockOffset(node_index, total_clock_offset);
    default:
      RONDE_CHECK(event.action == EventAction::kCorruptDisk);
      if (!is_active) return kOk;
      return driver_.CorruptNodeDisk(node_index, history_.plan.workload.seed + event.time.count());
  }
}

Status NodeEventRunner::UpdateControlHost(const WorkloadEvent& event, int host_index, bool is_active) {
  is_control_host_up_[host_index] = !is_active;
  if (event.action == EventAction::kStallMetadata) {
    driver_.SetMetadataMemberStalled(host_index, is_active);
    return kOk;
  }
  // To the rest of the cluster, a control host that is cut off is the same as one that is paused.
  if (event.action == EventAction::kPauseNode || event.action == EventAction::kPartitionNode) {
    driver_.SetControlHostPaused(host_index, is_active);
    return kOk;
  }
  if (!is_active) return driver_.RestartControlHost(host_index);
  driver_.KillControlHost(host_index);
  return kOk;
}

void NodeEventRunner::ReportFailure(const WorkloadEvent& event, const Status& status) {
  if (status) return;
  history_.run_errors.push_back(
      fmt::format("{}: action={}: {}", event.location, GetName(event.action), status.GetError().message));
}

}  // namespace ronde::tools
