#pragma once

#include <set>

#include "base/io/timer.h"
#include "tools/loadgen/run_clock.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// Once a second, records what no node reports: the traffic between regions, and which etcd keys and files
// name a pinned call.
class RegionAuditor {
 public:
  // The references must outlive this object, and `host` must be on the serial shard.
  RegionAuditor(simulation::SimulatedHost& host, const RunClock& clock, SimulatedCluster& cluster,
                RunHistory& history);

 private:
  void AuditCluster();
  void AuditName(std::string_view kind, std::string_view name, int cell_index);

  simulation::SimulatedHost& host_;
  const RunClock& clock_;
  SimulatedCluster& cluster_;
  RunHistory& history_;
  std::map<CallId, uint32_t, std::less<>> pinned_calls_;
  std::set<std::pair<int, std::string>> found_names_;  // With their cells.
  Timer timer_;
};

}  // namespace ronde::tools
