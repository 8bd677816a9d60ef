#pragma once

#include "loadgen/run_coordinator.h"

namespace ronde {

// Runs `plan` on a SimulatedCluster in virtual time. The plan and its workload's seed determine the history.
Result<RunHistory> RunSimulation(RunPlan plan, const ProgressCallback& on_progress = {});
// Simulates the control plane of every call, and media in `media_share` of them; see `SelectMediaSample`.
Result<RunHistory> RunSampledSimulation(double media_share, RunPlan plan,
                                        const ProgressCallback& on_progress = {});

}  // namespace ronde
