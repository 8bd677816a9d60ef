#pragma once

#include "cli/command.h"
#include "tools/checker/run_report.h"
#include "tools/loadgen/run_coordinator.h"
#include "tools/workload/workload_parser.h"

namespace ronde {

using PlanRunner =
    std::function<Result<tools::RunHistory>(tools::RunPlan plan, const tools::ProgressCallback& on_progress)>;

struct WorkloadArguments {
  std::string workload_path;
  std::optional<std::string> report_path;
  std::optional<std::string> html_path;
  std::optional<std::string> history_directory;
  tools::WorkloadOverrides overrides;
  // May be null. It returns whether the report is to be saved.
  std::function<bool(const tools::RunReport&)> on_report;
};

// Adds the arguments that `bench` and `simulate` share. The workload is optional.
std::shared_ptr<WorkloadArguments> AddWorkloadArguments(CLI::App& subcommand);

Result<tools::RunPlan> LoadRunPlan(const WorkloadArguments& arguments);

// Pass the workload to `run_plan`, check the history, write the outputs and return the exit code.
Result<int> RunWorkload(std::string_view text, const WorkloadArguments& arguments,
                        const PlanRunner& run_plan);
Result<int> RunWorkloadFile(const WorkloadArguments& arguments, const PlanRunner& run_plan);

// Adds the arguments, with a required workload, and a handler that calls RunWorkloadFile: once, or with
// --find-capacity for each load of a CapacitySearch.
void SetWorkloadHandler(CLI::App& subcommand, PlanRunner run_plan);

}  // namespace ronde
