#pragma once

#include "server/node/node_incarnation.h"
#include "testing/simulated_io/host_resources.h"
#include "tools/simulator/media_sample.h"

namespace ronde::tools {

// Returns the usage per second that the node's calls without media would cause: each stream to which the
// relay has a subscription flows at its nominal rate.
simulation::HostUsage EstimateBackgroundRate(const NodeIncarnation& node, const MediaSample& sample);

}  // namespace ronde::tools
