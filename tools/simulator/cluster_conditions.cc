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

ClusterConditions::ClusterConditions(simulation::SimulatedWorld& world, const WorkloadCluster& config,
                                     std::vector<simulation::SimulatedHost*> hosts)
    : world_(world),
      node_count_(config.node_count),
      zone_count_(config.zone_count),
      hosts_(std::move(hosts)),
      partitions_(hosts_.size()) {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    indexes_by_host_.resize(std::max<size_t>(indexes_by_host_.size(), hosts_[index]->GetIndex() + 1));
    indexes_by_host_[hosts_[index]->GetIndex()] = index;
  }
  ApplyConditions();
}

ClusterConditions::~ClusterConditions() { world_.GetNetwork().SetDefaultConditions({}); }

std::optional<size_t> ClusterConditions::FindHostIndex(const simulation::SimulatedHost& host) const {
  return host.GetIndex() < indexes_by_host_.size() ? indexes_by_host_[host.GetIndex()] : std::nullopt;
}

size_t ClusterConditions::GetZone(size_t host_index) const {
  return (host_index < node_count_ ? host_index : host_index - node_count_) % zone_count_;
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
  const auto timer = member_change_timers_.find(
      (host_index < node_count_ ? host_index : host_index - node_count_) % kWorkloadControlHostCount);
  return timer != member_change_timers_.end() && timer->second.IsRunning();
}

void ClusterConditions::SetFault(const WorkloadEvent& event, const NodeEventRecord& targets, bool is_active) {
  if (is_active) {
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
    for (int offset = 0; offset < event.peer_count; ++offset) {
      fault.is_peer[node_count_ + (targets.event_index + offset) % kWorkloadControlHostCount] = true;
    }
  } else if (event.action == EventAction::kPartitionZone) {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      fault.is_target[index] = GetZone(index) == GetZone(ToInteger(targets.node_ids.front()));
      fault.is_peer[index] = !fault.is_target[index];
    }
  }
  return fault;
}

bool ClusterConditions::IsMetadataStopped() const {
  return std::ranges::any_of(
      faults_, [](const auto& entry) { return entry.second.event->action == EventAction::kStopMetadata; });
}

bool ClusterConditions::IsControlHostCutOff(int control_host_index) const {
  int connected_count = 0;
  const size_t host_index = node_count_ + control_host_index;
  for (size_t other = node_count_; other < hosts_.size(); ++other) {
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
  simulation::LinkConditions link{
      .delay = GetZone(source) == GetZone(destination) ? kIntraZoneDelay : kInterZoneDelay,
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

// An etcd client uses any member that it reaches and that belongs to the majority.
bool ClusterConditions::CanReachMetadata(size_t node_index) const {
  if (partitions_[node_index].is_metadata_blocked) return false;
  for (int index = 0; index < kWorkloadControlHostCount; ++index) {
    const size_t member = node_count_ + index;
    if (!IsBlocked(node_index, member) && !IsBlocked(member, node_index) && !IsControlHostCutOff(index))
      return true;
  }
  return false;
}

void ClusterConditions::ApplyConditions() {
  world_.GetNetwork().SetTopology(
      [this](const simulation::SimulatedHost& source, const simulation::SimulatedHost& destination) {
        const std::optional<size_t> source_index = FindHostIndex(source);
        const std::optional<size_t> destination_index = FindHostIndex(destination);
        if (source_index && destination_index) return GetLinkConditions(*source_index, *destination_index);
        // Clients emulate their own access links, so theirs is the shortest delay that the world allows.
        return simulation::LinkConditions{
            .delay = world_.IsSharded() ? simulation::SimulatedWorld::kWindowDuration : 0us};
      });
  simulation::SimulatedMetadataService& metadata_service = world_.GetMetadataService();
  for (size_t source = 0; source < hosts_.size(); ++source) {
    simulation::SimulatedHost& host = *hosts_[source];
    metadata_service.SetReachable(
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

  WorkloadEvent worst{.delay = kMetadataLatency};
  for (const auto& [event_index, fault] : faults_) {
    if (fault.event->action != EventAction::kImpairMetadata) continue;
    worst.delay = std::max(worst.delay, fault.event->delay);
    worst.jitter = std::max(worst.jitter, fault.event->jitter);
    worst.loss_percent = std::max(worst.loss_percent, fault.event->loss_percent);
  }
  metadata_service.SetLatency(worst.delay, worst.jitter);
  metadata_service.SetUnknownOutcomeProbability(worst.loss_percent / 100);
}

}  // namespace ronde::tools
