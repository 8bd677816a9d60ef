#pragma once

#include "cli/command.h"
#include "loadgen/run_coordinator.h"

namespace ronde {

using PlanRunner = std::function<Result<RunHistory>(RunPlan plan, const ProgressCallback& on_progress)>;

// Adds the arguments that `bench` and `simulate` share, and a handler that reads the workload, passes it to
// `run_plan`, checks the history and writes the outputs.
void SetWorkloadHandler(CLI::App& subcommand, PlanRunner run_plan);

}  // namespace ronde
