#include "tools/loadgen/target_selection.h"

#include <algorithm>
#include <climits>
#include <map>

#include "media/model/rendition.h"

namespace ronde::tools {
namespace {

// Returns how well the node matches the target. Zero means that it does not match.
int ScoreNode(EventTarget target, int node_index, const TargetCandidates& candidates) {
  static const SampledNodeStatus kUnknownStatus;
  const std::optional<SampledNodeStatus>& latest_status = candidates.statuses[node_index];
  const SampledNodeStatus& status = latest_status ? *latest_status : kUnknownStatus;
  const auto call = std::ranges::find(status.calls, candidates.call_id, &SampledNodeStatus::Call::call_id);
  const bool has_call = call != status.calls.end();
  switch (target) {
    case EventTarget::kRandom:
      return 1;
    case EventTarget::kMostEncodes:
      return 1 + static_cast<int>(status.sample.slots_used);
    case EventTarget::kMostParticipants:
      return 1 + status.participant_count;
    case EventTarget::kOldest:
      return latest_status ? INT_MAX - static_cast<int>(ToInteger(status.sample.node.incarnation) % INT_MAX)
                           : 0;
    case EventTarget::kZone: {
      const DeploymentLayout& layout = candidates.layout;
      const int first_index = candidates.node_indexes.front();
      return layout.GetZoneOfNode(node_index) == layout.GetZoneOfNode(first_index) &&
             layout.GetRegionOfNode(node_index) == layout.GetRegionOfNode(first_index);
    }
    case EventTarget::kEncoder: {
      // The composite outranks any number of transcodes.
      int score = 0;
      for (const HostedRenditionRecord& rendition : status.sample.renditions) {
        if (rendition.call_id == candidates.call_id)
          score += rendition.key == kMainComposite.ToString() ? 1000 : 1;
      }
      return score;
    }
    case EventTarget::kController:
      return static_cast<int>(std::ranges::count(status.controlled_calls, candidates.call_id));
    case EventTarget::kSource:
      return has_call ? call->sender_count : 0;
    case EventTarget::kRelay:
      return has_call ? call->participant_count : 0;
    case EventTarget::kReplica:
      return static_cast<int>(std::ranges::count(candidates.replica_indexes, node_index));
  }
  return 0;
}

}  // namespace

std::vector<int> SelectTargetNodes(EventTarget target, int count, const TargetCandidates& candidates) {
  std::multimap<int, int, std::greater<>> nodes_by_score;  // Equal scores keep their insertion order.
  for (const int node_index : candidates.node_indexes) {
    const int score = ScoreNode(target, node_index, candidates);
    if (score > 0) nodes_by_score.emplace(score, node_index);
  }
  std::vector<int> selected;
  selected.reserve(nodes_by_score.size());
  for (const auto& [score, node_index] : nodes_by_score) selected.push_back(node_index);
  if (target != EventTarget::kZone && std::ssize(selected) > count) selected.resize(count);
  return selected;
}

}  // namespace ronde::tools
