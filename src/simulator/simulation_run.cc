#include "simulator/simulation_run.h"

#include <list>

#include "loadgen/client_group.h"
#include "simulator/simulated_cluster.h"

namespace ronde {
namespace {

// Far below a host's count of ephemeral ports.
constexpr size_t kClientsPerHost = 2000;
constexpr TimeDelta kStepDuration = 100ms;

Status RunPlanInWorld(RunHistory& history, const ProgressCallback& on_progress) {
  SimulatedWorld world(history.plan.workload.seed);
  SimulatedCluster cluster(world, history.plan.workload.cluster);
  if (const Status status = cluster.WaitUntilReady(); !status) return status;

  Counters client_counters;
  std::list<ClientGroup> groups;
  const size_t group_count = history.clients.size() / kClientsPerHost + 1;
  for (size_t group_index = 0; group_index < group_count; ++group_index) {
    SimulatedHost& host = cluster.AddClientHost();
    groups.emplace_back(host, host, client_counters, world.GetNow(), cluster.GetEndpoints(), history,
                        group_index, group_count);
  }
  SimulatedHost& host = cluster.AddClientHost();
  const RunCoordinator coordinator(host, host, world.GetNow(), cluster, history, on_progress);
  while (!coordinator.IsFinished()) world.RunFor(kStepDuration);
  return kOk;
}

}  // namespace

Result<RunHistory> RunSimulation(RunPlan plan, const ProgressCallback& on_progress) {
  RunHistory history(std::move(plan), RunMode::kSimulate);
  if (const Status status = RunPlanInWorld(history, on_progress); !status) return status.GetError();
  return history;
}

}  // namespace ronde
