#include "cli/workload_command.h"

#include <fmt/format.h>

#include <fstream>
#include <limits>

#include "checker/run_report.h"
#include "history/history_file.h"
#include "platform/files.h"
#include "workload/workload_parser.h"

namespace ronde {
namespace {

struct WorkloadArguments {
  std::string workload_path;
  std::optional<std::string> report_path;
  std::optional<std::string> history_directory;
  WorkloadOverrides overrides;
};

Result<RunPlan> LoadPlan(const WorkloadArguments& arguments) {
  const Result<std::string> text = ReadWholeFile(arguments.workload_path);
  if (!text) return text.GetError();
  const Result<Workload> workload = ParseWorkload(*text, arguments.workload_path, arguments.overrides);
  if (!workload) return workload.GetError();
  return CreateRunPlan(*workload);
}

Error MakeWriteError(const std::filesystem::path& path) {
  return {ErrorCode::kUnavailable,
          fmt::format("cannot write {:?}: {}", path.native(), std::generic_category().message(errno))};
}

// Runs before the workload, so that a bad path does not discard its result. Changes no existing file.
Status PrepareOutput(const std::filesystem::path& path) {
  const Status status = CreateDirectories(std::filesystem::absolute(path).parent_path());
  if (!status) return status.GetError();
  const bool is_new = !std::filesystem::exists(std::filesystem::symlink_status(path));
  if (!std::ofstream(path, std::ios::app)) return MakeWriteError(path);
  if (is_new) std::filesystem::remove(path);
  return kOk;
}

Status WriteOutput(const std::filesystem::path& path, const std::function<Status(std::ostream&)>& write) {
  std::ofstream output(path, std::ios::binary);
  if (output && write(output) && output.flush()) return kOk;
  return MakeWriteError(path);
}

void PrintProgress(const RunProgress& progress) {
  fmt::print(stderr, "{:5.0f} s: {} nodes, {} participants, {} encoder slots in use\n",
             ToSeconds(progress.time), progress.node_count, progress.participant_count, progress.slots_used);
}

Result<int> RunWorkload(const WorkloadArguments& arguments, const PlanRunner& run_plan) {
  Result<RunPlan> plan = LoadPlan(arguments);
  if (!plan) return plan.GetError();
  std::optional<std::string> history_path;
  if (arguments.history_directory) {
    history_path = std::filesystem::path(*arguments.history_directory) / kHistoryFileName;
  }
  for (const std::optional<std::string>& path : {arguments.report_path, history_path}) {
    if (const Status status = path ? PrepareOutput(*path) : kOk; !status) return status.GetError();
  }
  fmt::print(stderr, "Running {:?} with seed {}: {} calls and {} clients on {} nodes for {} s\n",
             plan->workload.name, plan->workload.seed, plan->calls.size(), plan->clients.size(),
             plan->workload.cluster.node_count, ToSeconds(plan->workload.duration));
  const Result<RunHistory> history = run_plan(std::move(*plan), PrintProgress);
  if (!history) return history.GetError();
  if (history_path) {
    const Status status =
        WriteOutput(*history_path, [&](std::ostream& output) { return WriteHistory(*history, output); });
    if (!status) return status.GetError();
  }
  const RunReport report = CreateRunReport(*history);
  fmt::print("{}", report.summary);
  if (arguments.report_path) {
    const Status status = WriteOutput(*arguments.report_path, [&](std::ostream& output) {
      output << FormatReportJson(report);
      return kOk;
    });
    if (!status) return status.GetError();
  }
  return report.is_successful ? 0 : 1;
}

}  // namespace

void SetWorkloadHandler(CLI::App& subcommand, PlanRunner run_plan) {
  const auto arguments = std::make_shared<WorkloadArguments>();
  subcommand.add_option("workload", arguments->workload_path, "Workload file (docs/workloads.md)")
      ->required();
  subcommand.add_option("--report", arguments->report_path, "Write the report to this JSON file");
  subcommand.add_option("--history", arguments->history_directory,
                        "Save the history in this directory, for `ronde check`");
  subcommand.add_option("--seed", arguments->overrides.seed, "Replace the workload's seed")
      ->check(CLI::Range(int64_t{0}, std::numeric_limits<int64_t>::max()));
  subcommand.add_option("--load", arguments->overrides.load, "Multiply the number of calls");
  subcommand.add_option("--scale", arguments->overrides.scale, "Multiply the numbers of calls and nodes");
  SetCommandHandler(
      subcommand, [arguments, run_plan = std::move(run_plan)] { return RunWorkload(*arguments, run_plan); });
}

}  // namespace ronde
