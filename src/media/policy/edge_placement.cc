#include "media/policy/edge_placement.h"

#include <algorithm>

namespace ronde {
namespace {

struct LoadLimit {
  double mean_factor = 1;
  int margin = 0;

  bool IsExceeded(int participant_count, double mean_count) const {
    return participant_count >= mean_factor * mean_count + margin;
  }
};

// The difference between the two limits is the space in which a node's calls can grow. A smaller one evens
// the load, and splits more calls.
constexpr LoadLimit kNewCallLimit{1.0, 8};
constexpr LoadLimit kHostedCallLimit{1.1, 24};
// Splitting a small call relays all its streams to move little load, so the large calls spill over first.
constexpr LoadLimit kSmallCallLimit{1.15, 32};
constexpr int kMaxSmallCallSize = 8;

}  // namespace

bool IsEdgeOverloaded(int participant_count, double mean_count) {
  return kHostedCallLimit.IsExceeded(participant_count, mean_count);
}

NodeId SelectEdgeNode(std::span<const EdgeCandidate> candidates, double mean_count,
                      std::optional<NodeId> connected_node) {
  int call_size = 0;
  for (const EdgeCandidate& node : candidates) call_size += node.call_participant_count;
  const LoadLimit& host_limit = call_size < kMaxSmallCallSize ? kSmallCallLimit : kHostedCallLimit;
  const EdgeCandidate* host = nullptr;
  const EdgeCandidate* full_host = nullptr;
  for (const EdgeCandidate& node : candidates) {
    if (node.call_participant_count == 0 || host_limit.IsExceeded(node.participant_count, mean_count))
      continue;
    if (node.call_participant_count >= kMaxCallParticipantsPerEdge) {
      if (full_host == nullptr || node.call_participant_count < full_host->call_participant_count)
        full_host = &node;
      continue;
    }
    if (node.id == connected_node) return node.id;
    if (host == nullptr || node.call_participant_count > host->call_participant_count) host = &node;
  }
  if (host != nullptr) return host->id;
  const LoadLimit& limit = full_host != nullptr ? kHostedCallLimit : kNewCallLimit;
  for (const EdgeCandidate& node : candidates) {
    if (node.call_participant_count == 0 && !limit.IsExceeded(node.participant_count, mean_count))
      return node.id;
  }
  if (full_host != nullptr) return full_host->id;
  return std::ranges::min_element(candidates, {}, &EdgeCandidate::participant_count)->id;
}

}  // namespace ronde
