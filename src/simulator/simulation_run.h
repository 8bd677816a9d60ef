#pragma once

#include "loadgen/run_coordinator.h"

namespace ronde {

struct SimulationOptions {
  // The control plane of every call is simulated, and media in this share of them; see `SelectMediaSample`.
  std::optional<double> media_share;
  size_t thread_count = 1;  // Has no effect on the history.
};

// Runs `plan` on a SimulatedCluster in virtual time. The plan and its workload's seed determine the history.
Result<RunHistory> RunSimulation(RunPlan plan, const ProgressCallback& on_progress = {});
Result<RunHistory> RunConfiguredSimulation(const SimulationOptions& options, RunPlan plan,
                                           const ProgressCallback& on_progress = {});

}  // namespace ronde
