#include <mimalloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cli/random_faults.h"
#include "cli/workload_command.h"
#include "tools/simulator/random_workload.h"
#include "tools/simulator/simulation_run.h"

// Null in a program with another allocator.
#pragma weak mi_option_enable

namespace ronde {
namespace {

int CountUsableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

struct RandomFaultArguments {
  bool is_enabled = false;
  std::optional<std::string> seed_range;
  int job_count = CountUsableCores();
  bool prints_workload = false;
  bool has_regions = false;
};

Result<int> Simulate(const WorkloadArguments& arguments, const RandomFaultArguments& random_faults,
                     const tools::SimulationOptions& options) {
  // All simulated nodes share this process's log.
  if (std::getenv("SPDLOG_LEVEL") == nullptr) spdlog::set_level(spdlog::level::err);
  const auto deployment =
      random_faults.has_regions ? tools::RandomDeployment::kRegions : tools::RandomDeployment::kOneCell;
  if (random_faults.seed_range) {
    const Result<SeedRange> seeds = ParseSeedRange(*random_faults.seed_range);
    return seeds ? RunRandomFaults(*seeds, random_faults.job_count, deployment, arguments.overrides)
                 : seeds.GetError();
  }
  if (!arguments.workload_path.empty()) {
    // A large run visits gigabytes in random order.
    if (mi_option_enable != nullptr) mi_option_enable(mi_option_large_os_pages);
    return RunWorkloadFile(arguments, std::bind_front(tools::RunConfiguredSimulation, options));
  }
  if (!random_faults.is_enabled)
    return Error{ErrorCode::kInvalidArgument, "expected a workload file or --random-faults"};
  const std::string text = tools::GenerateRandomWorkload(arguments.overrides.seed.value_or(1), deployment);
  if (!random_faults.prints_workload) return RunWorkload(text, arguments, tools::RunSimulation);
  fmt::print("{}", text);
  return 0;
}

}  // namespace

void AddSimulateCommand(CLI::App& app) {
  CLI::App& simulate =
      *app.add_subcommand("simulate", "Run a workload in virtual time, and check the result");
  const auto arguments = AddWorkloadArguments(simulate);
  const auto random_faults = std::make_shared<RandomFaultArguments>();
  CLI::Option* is_random = simulate
                               .add_flag("--random-faults", random_faults->is_enabled,
                                         "Draw the workload and its faults from the seed")
                               ->excludes("workload", "--load", "--scale");
  simulate
      .add_flag("--regions", random_faults->has_regions, "Draw several cells and regions, and their faults")
      ->needs(is_random);
  CLI::Option* seeds = simulate
                           .add_option("--seeds", random_faults->seed_range,
                                       "Run the seeds A..B in parallel, and print only failures")
                           ->needs(is_random)
                           ->excludes("--seed", "--report", "--html", "--history");
  simulate.add_option("--jobs", random_faults->job_count, "Seeds that run at once; by default one per core")
      ->needs(seeds)
      ->check(CLI::Range(1, 1024));
  simulate
      .add_flag("--print-workload", random_faults->prints_workload,
                "Print the seed's workload file instead of running it")
      ->needs(is_random)
      ->excludes(seeds);
  const auto options = std::make_shared<tools::SimulationOptions>();
  options->thread_count = CountUsableCores();
  simulate
      .add_option("--media-share", options->media_share,
                  "Simulate media in this share of the calls, and only the control plane in the others; by "
                  "default 1, or 0.01 above a million participant-seconds")
      ->check(CLI::Range(0.0, 1.0))
      ->excludes(is_random);
  simulate
      .add_option("--threads", options->thread_count,
                  "Threads of a large run, by default one per core; the result is the same for any number")
      ->check(CLI::Range(1, 1024))
      ->excludes(is_random);
  SetCommandHandler(simulate, [arguments, random_faults, options] {
    return Simulate(*arguments, *random_faults, *options);
  });
}

}  // namespace ronde
