#pragma once

#include "tools/loadgen/run_coordinator.h"
#include "tools/simulator/media_sample.h"

namespace ronde::tools {

struct SimulationOptions {
  // The control plane of every call is simulated, and media in this share of them; see `SelectMediaSample`.
  // With 0, a fault adds no call either.
  std::optional<double> media_share;
  size_t thread_count = 1;  // Has no effect on the history.
  // Bounds the memory of the media sample; see `SelectMediaSample`.
  double media_budget_bytes = kDefaultMediaBudget;
};

// Runs `plan` on a SimulatedCluster in virtual time. The plan and its workload's seed determine the history.
Result<RunHistory> RunSimulation(RunPlan plan, const ProgressCallback& on_progress = {});
Result<RunHistory> RunConfiguredSimulation(const SimulationOptions& options, RunPlan plan,
                                           const ProgressCallback& on_progress = {});

}  // namespace ronde::tools
