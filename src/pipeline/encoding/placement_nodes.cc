#include "pipeline/encoding/placement_nodes.h"

#include <algorithm>

namespace ronde {

std::vector<PlacementNode> ListPlacementNodes(const Membership& membership,
                                              std::span<const VideoSource> sources) {
  std::vector<PlacementNode> nodes;
  for (const NodeRecord& node : membership.GetSchedulableNodes()) {
    const NodeLoad load = membership.GetLoad(node.identity.id);
    nodes.push_back({node.identity.id, node.encoder_slots - load.unusable_slot_count, load.slots_used,
                     static_cast<int>(std::ranges::count(sources, node.identity, &VideoSource::ingress_node)),
                     load.is_refusing_renditions});
  }
  return nodes;
}

std::vector<PlacementNode> ListPreemptibleNodes(const Membership& membership,
                                                std::span<const VideoSource> sources) {
  std::vector<PlacementNode> nodes = ListPlacementNodes(membership, sources);
  for (PlacementNode& node : nodes) {
    node.slots_total = node.slots_used;
    node.slots_used -= membership.GetLoad(node.id).provisional_slot_count;
  }
  std::erase_if(nodes, [](const PlacementNode& node) { return node.slots_used == node.slots_total; });
  return nodes;
}

bool HasHandoverShortage(const Membership& membership) {
  int64_t missing_count = 0;
  for (const NodeRecord& node : membership.GetLiveNodes()) {
    if (membership.IsUnschedulable(node.identity.id))
      missing_count += membership.GetLoad(node.identity.id).slots_used;
  }
  for (const PlacementNode& node : ListPlacementNodes(membership, {}))
    missing_count -= std::max(node.slots_total - node.slots_used, 0);
  return missing_count > 0;
}

}  // namespace ronde
