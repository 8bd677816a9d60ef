#pragma once

#include "node/node_incarnation.h"
#include "simulation/host_resources.h"
#include "simulator/media_sample.h"

namespace ronde {

// Returns the usage per second that the node's calls without media would cause: each stream to which the
// relay has a subscription flows at its nominal rate.
HostUsage EstimateBackgroundRate(const NodeIncarnation& node, const MediaSample& sample);

}  // namespace ronde
