#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cli/workload_command.h"
#include "simulator/simulation_run.h"

namespace ronde {

void AddSimulateCommand(CLI::App& app) {
  CLI::App& simulate =
      *app.add_subcommand("simulate", "Run a workload in virtual time, and check the result");
  SetWorkloadHandler(simulate, [](RunPlan plan, const ProgressCallback& on_progress) {
    // All simulated nodes share this process's log.
    if (std::getenv("SPDLOG_LEVEL") == nullptr) spdlog::set_level(spdlog::level::err);
    return RunSimulation(std::move(plan), on_progress);
  });
}

}  // namespace ronde
