#pragma once

#include "server/node/node_incarnation.h"
#include "testing/simulated_io/host_resources.h"
#include "tools/simulator/media_sample.h"

namespace ronde::tools {

struct BackgroundRate {
  simulation::HostUsage usage;
  double region_byte_count = 0;  // Of video from other regions.
};

// Returns the usage per second that the node's calls without media would cause: each stream to which the
// relay has a subscription flows at its nominal rate.
BackgroundRate EstimateBackgroundRate(const NodeIncarnation& node, const MediaSample& sample,
                                      const std::function<bool(NodeId)>& is_in_other_region);

}  // namespace ronde::tools
