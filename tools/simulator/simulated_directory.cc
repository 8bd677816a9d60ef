#include "tools/simulator/simulated_directory.h"

#include <algorithm>

namespace ronde::tools {
namespace {

// Across regions, etcd needs an election timeout of about ten round trips.
constexpr TimeDelta kElectionDuration = 3s;

// A TCP connection needs both directions.
bool IsConnected(const RegionConditions& regions, int first_region, int second_region) {
  return !regions.GetLink(first_region, second_region).is_blocked &&
         !regions.GetLink(second_region, first_region).is_blocked;
}

}  // namespace

SimulatedDirectory::SimulatedDirectory(simulation::SimulatedHost& timer_host, const DeploymentLayout& layout,
                                       const RegionConditions& regions)
    : timer_host_(timer_host),
      layout_(layout),
      regions_(regions),
      service_(timer_host.GetWorld().AddMetadataService()),
      election_timer_(timer_host, [this] { ElectLeader(); }) {
  if (timer_host.GetWorld().IsSharded()) service_.LimitThroughput();
  ElectLeader();
}

void SimulatedDirectory::AddClient(simulation::SimulatedHost& host, int region_index) {
  UpdateReachability(clients_[host.GetIndex()] = {&host, region_index, service_.CreateClient(host)});
}

void SimulatedDirectory::SetKilled(bool is_killed) {
  kill_count_ += is_killed ? 1 : -1;
  UpdateAvailability();
}

void SimulatedDirectory::SetClientCutOff(const simulation::SimulatedHost& host, bool is_cut_off) {
  Client& client = clients_.at(host.GetIndex());
  if (std::exchange(client.is_cut_off, is_cut_off) != is_cut_off) UpdateReachability(client);
}

std::optional<TimeDelta> SimulatedDirectory::FindQuorumDelay(int region_index) const {
  std::vector<TimeDelta> round_trips;
  for (int index = 0; index < DeploymentLayout::kDirectoryMemberCount && kill_count_ == 0; ++index) {
    const int member_region = layout_.GetRegionOfDirectoryMember(index);
    if (IsConnected(regions_, region_index, member_region))
      round_trips.push_back(2 * regions_.GetLink(region_index, member_region).delay);
  }
  std::ranges::sort(round_trips);
  constexpr size_t kMajorityCount = DeploymentLayout::kDirectoryMemberCount / 2 + 1;
  return round_trips.size() >= kMajorityCount ? std::optional(round_trips[kMajorityCount - 1]) : std::nullopt;
}

std::optional<int> SimulatedDirectory::FindCandidateRegion() const {
  for (int index = 0; index < DeploymentLayout::kDirectoryMemberCount; ++index) {
    const int region_index = layout_.GetRegionOfDirectoryMember(index);
    if (FindQuorumDelay(region_index)) return region_index;
  }
  return std::nullopt;
}

void SimulatedDirectory::UpdateReachability(const Client& client) {
  const RegionConditions::Link& link = regions_.GetLink(client.region_index, leader_region_);
  service_.SetHostDelay(*client.host, link.delay);
  service_.SetReachable(*client.host,
                        !client.is_cut_off && IsConnected(regions_, client.region_index, leader_region_));
}

void SimulatedDirectory::UpdateAvailability() {
  const std::optional<TimeDelta> quorum_delay = FindQuorumDelay(leader_region_);
  has_leader_ &= quorum_delay.has_value();
  if (has_leader_) {
    service_.SetQuorumDelay(*quorum_delay);
    for (const auto& [host_index, client] : clients_) UpdateReachability(client);
  } else if (FindCandidateRegion()) {
    election_timer_.StartNoLaterThan(timer_host_.GetNow() + kElectionDuration);
  } else {
    election_timer_.Stop();
  }
  service_.SetAvailable(has_leader_);
}

void SimulatedDirectory::ElectLeader() {
  leader_region_ = FindCandidateRegion().value();
  has_leader_ = true;
  UpdateAvailability();
}

}  // namespace ronde::tools
