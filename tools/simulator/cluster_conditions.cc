#include "tools/simulator/cluster_conditions.h"

#include <algorithm>

namespace ronde::tools {
namespace {

constexpr TimeDelta kIntraZoneDelay = 250us;
constexpr TimeDelta kInterZoneDelay = 1ms;
constexpr TimeDelta kDiskLatency = 1ms;
constexpr TimeDelta kMetadataLatency = 1ms;
// An etcd client changes its member when a request has timed out.
constexpr TimeDelta kMemberChangeDelay = simulation::SimulatedMetadataService::kTransactionTimeout;

}  // namespace

bool ClusterConditions::Fault::AffectsLink(size_t source, size_t destination) const {
  return (is_target[source] && is_peer[destination]) ||
         (!event->is_one_way && is_peer[source] && is_target[destination]);
}

ClusterConditions::ClusterConditions(simulation::SimulatedWorld& world, const DeploymentLayout& layout,
                                     std::vector<simulation::SimulatedHost*> hosts,
                                     std::vector<simulation::SimulatedMetadataService*> metadata_services)
    : world_(world),
      node_count_(layout.CountNodes()),
      layout_(layout),
      regions_(layout),
      hosts_(std::move(hosts)),
      metadata_services_(std::move(metadata_services)),
      partitions_(hosts_.size()) {
  for (int index = 0; index < std::ssize(hosts_); ++index) {
    const int control_index = index - layout.CountNodes();
    const int cell_index = control_index < 0 ? layout.GetCellOfNode(index)
                                             : DeploymentLayout::GetCellOfControlHost(control_index);
    positions_.resize(std::max<size_t>(positions_.size(), hosts_[index]->GetIndex() + 1));
    positions_[hosts_[index]->GetIndex()] = {
        index, layout.GetCell(cell_index).region_index, cell_index,
        control_index < 0 ? layout.GetZoneOfNode(index) : layout.GetZoneOfControlHost(control_index)};
  }
  ApplyConditions();
}

ClusterConditions::~ClusterConditions() { world_.GetNetwork().SetDefaultConditions({}); }

void ClusterConditions::SetClientRegion(const simulation::SimulatedHost& host, int region_index) {
  positions_.resize(std::max<size_t>(positions_.size(), host.GetIndex() + 1));
  positions_[host.GetIndex()].region_index = region_index;
}

const ClusterConditions::Position& ClusterConditions::GetPosition(
    const simulation::SimulatedHost& host) const {
  static constexpr Position kNoPosition{{}, {}, 0, 0};
  return host.GetIndex() < positions_.size() ? positions_[host.GetIndex()] : kNoPosition;
}

std::ranges::iota_view<size_t, size_t> ClusterConditions::GetControlHosts(int cell_index) const {
  const size_t first_index = node_count_ + layout_.GetCell(cell_index).control_host_indexes.front();
  return {first_index, first_index + kWorkloadControlHostCount};
}

void ClusterConditions::SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked) {
  partitions_.at(node_index).is_output_blocked = is_output_blocked;
  partitions_.at(node_index).is_input_blocked = is_input_blocked;
  ApplyConditions();
}

void ClusterConditions::SetMetadataPartition(int node_index, bool is_partitioned) {
  partitions_.at(node_index).is_metadata_blocked = is_partitioned;
  ApplyConditions();
}

void ClusterConditions::SetMemberStalled(int control_host_index, bool is_stalled) {
  member_change_timers_.erase(control_host_index);
  if (is_stalled) {
    if (timer_host_ == nullptr) timer_host_ = &world_.AddSerialHost();
    member_change_timers_.try_emplace(control_host_index, *timer_host_, [this] { ApplyConditions(); })
        .first->second.StartAfter(kMemberChangeDelay);
  }
  ApplyConditions();
}

bool ClusterConditions::IsUsingStalledMember(size_t host_index) const {
  const DeploymentLayout::Cell& cell = layout_.GetCell(GetPosition(host_index).cell_index);
  const auto timer = member_change_timers_.find(
      host_index < node_count_ ? cell.control_host_indexes.front() +
                                     (host_index - cell.node_indexes.front()) % kWorkloadControlHostCount
                               : host_index - node_count_);
  return timer != member_change_timers_.end() && timer->second.IsRunning();
}

void ClusterConditions::SetFault(const WorkloadEvent& event, const NodeEventRecord& targets, bool is_active) {
  if (AffectsRegionLinks(event.action)) {
    regions_.SetFault(targets.event_index, event, is_active);
  } else if (is_active) {
    faults_[targets.event_index] = CreateFault(event, targets);
  } else {
    faults_.erase(targets.event_index);
  }
  ApplyConditions();
}

ClusterConditions::Fault ClusterConditions::CreateFault(const WorkloadEvent& event,
                                                        const NodeEventRecord& targets) const {
  Fault fault{&event, std::vector<bool>(hosts_.size()), std::vector<bool>(hosts_.size())};
  for (const NodeId node_id : targets.node_ids) {
    const bool is_peer = event.action == EventAction::kPartitionLink && node_id != targets.node_ids.front();
    (is_peer ? fault.is_peer : fault.is_target)[ToInteger(node_id)] = true;
  }
  if (event.action == EventAction::kImpairNetwork) {
    fault.is_peer.flip();
  } else if (event.action == EventAction::kPartitionControl) {
    for (const NodeId node_id : targets.node_ids) {
      const size_t first_index = GetControlHosts(layout_.GetCellOfNode(node_id)).front();
      for (int offset = 0; offset < event.peer_count; ++offset)
        fault.is_peer[first_index + (targets.event_index + offset) % kWorkloadControlHostCount] = true;
    }
  } else if (event.action == EventAction::kPartitionZone) {
    const Position& zone = GetPosition(ToInteger(targets.node_ids.front()));
    for (size_t index = 0; index < hosts_.size(); ++index) {
      const Position& position = GetPosition(index);
      fault.is_target[index] = position.zone_index == zone.zone_index &&
                               position.region_index == zone.region_index &&
                               layout_.IsCellInScope(event, position.cell_index);
      fault.is_peer[index] = !fault.is_target[index];
    }
  }
  return fault;
}

bool ClusterConditions::IsIsolated(size_t host_index) const {
  return partitions_[host_index].is_output_blocked || std::ranges::any_of(faults_, [&](const auto& entry) {
           return entry.second.event->action == EventAction::kPartitionZone &&
                  entry.second.is_target[host_index];
         });
}

bool ClusterConditions::IsMetadataStopped(int cell_index) const {
  return std::ranges::any_of(faults_, [&](const auto& entry) {
    const WorkloadEvent& event = *entry.second.event;
    return event.action == EventAction::kStopMetadata && layout_.IsCellInScope(event, cell_index);
  });
}

bool ClusterConditions::IsControlHostCutOff(int control_host_index) const {
  int connected_count = 0;
  const size_t host_index = node_count_ + control_host_index;
  for (const size_t other : GetControlHosts(GetPosition(host_index).cell_index)) {
    connected_count += IsBlocked(host_index, other) || IsBlocked(other, host_index) ? 0 : 1;
  }
  return 2 * connected_count <= kWorkloadControlHostCount;
}

bool ClusterConditions::IsBlocked(size_t source, size_t destination) const {
  const auto blocks_link = [&](const auto& entry) {
    return entry.second.event->action != EventAction::kImpairNetwork &&
           entry.second.AffectsLink(source, destination);
  };
  return source != destination &&
         (partitions_[source].is_output_blocked || partitions_[destination].is_input_blocked ||
          std::ranges::any_of(faults_, blocks_link));
}

simulation::LinkConditions ClusterConditions::GetLinkConditions(size_t source, size_t destination) const {
  const bool is_intra_zone = GetPosition(source).cell_index == GetPosition(destination).cell_index &&
                             GetPosition(source).zone_index == GetPosition(destination).zone_index;
  simulation::LinkConditions link{.delay = is_intra_zone ? kIntraZoneDelay : kInterZoneDelay,
                                  .is_blocked = IsBlocked(source, destination)};
  for (const auto& [event_index, fault] : faults_) {
    const WorkloadEvent& event = *fault.event;
    if (event.action != EventAction::kImpairNetwork || !fault.AffectsLink(source, destination)) continue;
    link.delay = std::max(link.delay, event.delay);
    link.jitter = std::max(link.jitter, event.jitter);
    link.loss_probability = std::max(link.loss_probability, event.loss_percent / 100);
    link.duplication_probability = std::max(link.duplication_probability, event.duplicate_percent / 100);
    link.reordering_probability = std::max(link.reordering_probability, event.reorder_percent / 100);
  }
  return link;
}

simulation::LinkConditions ClusterConditions::GetRoute(const Position& source,
                                                       const Position& destination) const {
  // Clients emulate their own access links, so theirs is the shortest delay that the world allows.
  simulation::LinkConditions link{.delay =
                                      world_.IsSharded() ? simulation::SimulatedWorld::kWindowDuration : 0us};
  if (source.host_index && destination.host_index)
    link = GetLinkConditions(*source.host_index, *destination.host_index);
  if (!source.region_index || !destination.region_index || source.region_index == destination.region_index)
    return link;
  const RegionConditions::Link& region_link =
      regions_.GetLink(*source.region_index, *destination.region_index);
  // The round trip between two regions includes their zones' distance.
  link.delay = region_link.delay + std::max(link.delay - kInterZoneDelay, 0us);
  link.jitter += region_link.jitter;
  link.loss_probability = 1 - (1 - link.loss_probability) * (1 - region_link.loss_probability);
  link.is_blocked |= region_link.is_blocked;
  link.is_metered = true;
  return link;
}

// An etcd client uses any member that it reaches and that belongs to the majority.
bool ClusterConditions::CanReachMetadata(size_t node_index) const {
  if (partitions_[node_index].is_metadata_blocked) return false;
  for (const size_t member : GetControlHosts(GetPosition(node_index).cell_index)) {
    if (!IsBlocked(node_index, member) && !IsBlocked(member, node_index) &&
        !IsControlHostCutOff(member - node_count_))
      return true;
  }
  return false;
}

void ClusterConditions::ApplyConditions() {
  world_.GetNetwork().SetTopology(
      [this](const simulation::SimulatedHost& source, const simulation::SimulatedHost& destination) {
        return GetRoute(GetPosition(source), GetPosition(destination));
      });
  for (size_t source = 0; source < hosts_.size(); ++source) {
    simulation::SimulatedHost& host = *hosts_[source];
    metadata_services_[GetPosition(source).cell_index]->SetReachable(
        host,
        !IsUsingStalledMember(source) &&
            (source < node_count_ ? CanReachMetadata(source) : !IsControlHostCutOff(source - node_count_)));
    TimeDelta disk_latency = kDiskLatency;
    for (const auto& [event_index, fault] : faults_) {
      if (fault.event->action == EventAction::kSlowDisk && fault.is_target[source])
        disk_latency = std::max(disk_latency, fault.event->delay);
    }
    host.GetDisk().SetLatency(disk_latency);
  }
  for (int cell_index = 0; cell_index < layout_.CountCells(); ++cell_index)
    ApplyMetadataImpairment(cell_index);
}

void ClusterConditions::ApplyMetadataImpairment(int cell_index) {
  simulation::SimulatedMetadataService& metadata_service = *metadata_services_[cell_index];
  WorkloadEvent worst{.delay = kMetadataLatency};
  for (const auto& [event_index, fault] : faults_) {
    if (fault.event->action != EventAction::kImpairMetadata ||
        !layout_.IsCellInScope(*fault.event, cell_index))
      continue;
    worst.delay = std::max(worst.delay, fault.event->delay);
    worst.jitter = std::max(worst.jitter, fault.event->jitter);
    worst.loss_percent = std::max(worst.loss_percent, fault.event->loss_percent);
  }
  metadata_service.SetLatency(worst.delay, worst.jitter);
  metadata_service.SetUnknownOutcomeProbability(worst.loss_percent / 100);
}

}  // namespace ronde::tools
