#pragma once

// The keys of a workload that concern regions and cells.

#include "base/config/toml_reader.h"
#include "tools/workload/workload.h"

namespace ronde::tools {

inline constexpr int kMaxNodeCount = 10'000;

// Reads `regions` and `region_links`, if the file has them, and sets the node count to their sum.
void ReadRegions(TomlReader& root, WorkloadCluster& cluster);
// Reads `regions`, `home_region` and `regional_ids` of a call group.
void ReadGroupRegions(TomlReader& table, const WorkloadCluster& cluster, CallGroup& group);
// Reads `region` and `cell`, or `between`, as the event's action allows.
void ReadEventScope(TomlReader& table, const WorkloadCluster& cluster, WorkloadEvent& event);

}  // namespace ronde::tools
