#pragma once

#include "cluster/membership/membership.h"
#include "media/model/source.h"
#include "media/policy/placement.h"

namespace ronde {

// Returns the schedulable nodes with their published loads, for a rendition of `sources`.
std::vector<PlacementNode> ListPlacementNodes(const Membership& membership,
                                              std::span<const VideoSource> sources);

}  // namespace ronde
