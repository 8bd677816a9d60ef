#pragma once

// A recording and a composite have the times of their cell's clock. The checker follows them across cells, so
// it needs them on one clock.

#include <span>

#include "tools/history/run_history.h"
#include "tools/loadgen/cluster_driver.h"

namespace ronde::tools {

// Converts the timeline of `body` if that is the listing of a recording.
std::string RemoveClockOffset(const ClusterEndpoints& endpoints, std::string body);
// Converts the capture times of the composites' frames that were received or recorded. `node_offsets` is
// indexed by node, or empty.
void RemoveClockOffsets(std::span<const TimeDelta> node_offsets, RunHistory& history);

}  // namespace ronde::tools
