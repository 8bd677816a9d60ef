#pragma once

#include <list>
#include <set>
#include <unordered_map>

#include "tools/loadgen/run_coordinator.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// Extends the media sample to the calls that a node fault is about to touch: those with a participant, the
// controller, a rendition or a recording replica on its targets. It also starts the sample's
// `late_start_times`. It runs on the serial shard.
class FaultSampler {
 public:
  // The references must outlive this object. `start_client_media` runs for each client of an added call. A
  // fault that would exceed the sample's memory budget adds no call, which keeps the sample of its calls
  // uniform.
  FaultSampler(simulation::SimulatedHost& host, SimulatedCluster& cluster, RunCoordinator& coordinator,
               MediaSample& sample, RunHistory& history, std::function<void(ClientIndex)> start_client_media);

 private:
  struct UpcomingFault {
    uint32_t event_index = 0;
    std::optional<Timer> timer;
  };

  void InspectTargets(UpcomingFault& fault);
  std::set<uint32_t> ListTouchedCalls(const std::vector<NodeId>& node_ids) const;
  void ScheduleMediaStart(uint32_t call_index, RunTime earliest_time, TimeDelta lead_time);
  void StartMedia(uint32_t call_index);

  simulation::SimulatedHost& host_;
  const RunClock clock_;
  SimulatedCluster& cluster_;
  RunCoordinator& coordinator_;
  MediaSample& sample_;
  RunHistory& history_;
  const std::function<void(ClientIndex)> start_client_media_;
  std::unordered_map<CallId, uint32_t> call_indexes_;
  std::list<UpcomingFault> faults_;
  std::map<uint32_t, Timer> start_timers_;  // By call index.
};

}  // namespace ronde::tools
