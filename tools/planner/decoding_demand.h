#pragma once

#include "tools/workload/run_plan.h"

namespace ronde::tools {

// Returns the pixels per second of the layers that the composite of `members` decodes. Where the tiles depend
// on who speaks, it assumes a browser as the main view, and all rooms among the others.
double ComputeCompositeInputRate(const RunPlan& plan, const PlannedCall& call,
                                 std::span<const ClientIndex> members);

}  // namespace ronde::tools
