#include "recording/model/replica_selector.h"

#include <algorithm>

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// A shorter time returns sooner to a zone whose disks were full, at the cost of a failed write each time.
constexpr TimeDelta kFailureLifetime = 30s;

}  // namespace

std::vector<NodeIdentity> ReplicaSelector::SelectReplicas(std::span<const NodeRecord> live_nodes,
                                                          const std::vector<NodeId>& current_nodes,
                                                          Timestamp now) {
  std::erase_if(failure_times_, [&](const auto& failure) { return now - failure.second > kFailureLifetime; });

  std::vector<const NodeRecord*> candidates = RankNodesByHash(live_nodes, recording_id_);
  // A decommission would miss a segment that arrives after it has checked the recording.
  std::erase_if(candidates, [&](const NodeRecord* node) {
    return node->drain_state >= DrainState::kDecommissioning &&
           std::ranges::count(current_nodes, node->identity.id) == 0;
  });
  if (candidates.size() < kReplicaCount) return {};
  std::vector<std::string_view> zones;
  const auto compute_cost = [&](const NodeRecord* node) {
    const auto failure = failure_times_.find(node->identity);
    const auto same_zone_count = static_cast<size_t>(std::ranges::count(zones, node->zone));
    return std::tuple(failure == failure_times_.end() ? Timestamp::min() : failure->second, node->drain_state,
                      same_zone_count == kReplicaCount - 1,
                      std::ranges::count(current_nodes, node->identity.id) == 0, same_zone_count);
  };

  std::vector<NodeIdentity> replicas;
  while (replicas.size() < kReplicaCount) {
    const auto selected = std::ranges::min_element(candidates, {}, compute_cost);
    replicas.push_back((*selected)->identity);
    zones.emplace_back((*selected)->zone);
    candidates.erase(selected);
  }
  std::ranges::sort(replicas);
  return replicas;
}

}  // namespace ronde
