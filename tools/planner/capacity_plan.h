#pragma once

#include "tools/planner/peak_demand.h"

namespace ronde::tools {

// A cluster that still carries the whole demand without its largest zone. See docs/operate/sizing.md.
struct CapacityPlan {
  int node_count = 0;
  int surviving_node_count = 0;
  std::string_view limiting_resource;
  // Of all nodes, at the peak.
  double busy_core_count = 0;
  // Per node.
  int core_count = 0;
  double link_bits_per_second = 0;
  double disk_bytes = 0;
  int cell_count = 1;  // The other fields describe one cell.
};

// The cluster's slots, and its `node_cores` and `node_link_mbps` if it has them, determine the node count.
// The disks hold `recording_duration` of the peak's recordings. `cpu_factor` multiplies all CPU costs.
Result<CapacityPlan> CreateCapacityPlan(const WorkloadCluster& cluster, const PeakDemand& demand,
                                        TimeDelta recording_duration, double cpu_factor = 1);

// Divides the `demand` of one of `cluster.regions` evenly, over its cells or as many more as it needs.
Result<CapacityPlan> CreateRegionPlan(const WorkloadCluster& cluster, int region_index,
                                      const PeakDemand& demand, TimeDelta recording_duration,
                                      double cpu_factor = 1);

}  // namespace ronde::tools
