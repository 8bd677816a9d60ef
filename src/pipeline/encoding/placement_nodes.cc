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

}  // namespace ronde
