#pragma once

#include "cluster/membership/membership.h"
#include "media/model/source.h"
#include "media/policy/placement.h"

namespace ronde {

// Returns the schedulable nodes with their published loads, for a rendition of `sources`.
std::vector<PlacementNode> ListPlacementNodes(const Membership& membership,
                                              std::span<const VideoSource> sources);
// The same for the nodes with provisional slots, of which only those count as free.
std::vector<PlacementNode> ListPreemptibleNodes(const Membership& membership,
                                                std::span<const VideoSource> sources);

// Whether the draining and detached nodes have more renditions than the other nodes have free slots.
bool HasHandoverShortage(const Membership& membership);

}  // namespace ronde
