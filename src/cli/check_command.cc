#include <fmt/format.h>

#include <fstream>

#include "cli/command.h"
#include "cli/web_files.h"
#include "platform/toml_file.h"
#include "tools/checker/run_report.h"
#include "tools/history/external_faults.h"
#include "tools/history/history_file.h"
#include "tools/history/split_history.h"

namespace ronde {
namespace {

struct CheckOptions {
  std::vector<std::filesystem::path> history_directories;
  std::filesystem::path report_path;
  std::filesystem::path html_path;
  std::filesystem::path faults_path;
  size_t case_count = tools::kDefaultSummaryCaseCount;
};

Result<tools::RunHistory> LoadHistory(const std::vector<std::filesystem::path>& directories) {
  tools::HistoryMerger merger;
  for (const std::filesystem::path& directory : directories) {
    const std::filesystem::path path = directory / tools::kHistoryFileName;
    std::ifstream input(path, std::ios::binary);
    if (!input)
      return Error{ErrorCode::kNotFound,
                   fmt::format("cannot open {}: {}", path.string(), std::strerror(errno))};
    Result<tools::RunHistory> part = tools::ReadHistory(input);
    const Status status = part ? merger.AddPart(*std::move(part)) : part.GetError();
    if (!status)
      return Error{status.GetError().code, fmt::format("{}: {}", path.string(), status.GetError().message)};
  }
  return std::move(merger).Finish();
}

Result<int> CheckHistory(const CheckOptions& options) {
  Result<tools::RunHistory> history = LoadHistory(options.history_directories);
  if (!history) return history.GetError();
  if (!options.faults_path.empty()) {
    if (const Status status = tools::SetExternalFaults(LoadTomlFile(options.faults_path), *history); !status)
      return status.GetError();
  }
  const tools::RunReport report = tools::CreateRunReport(*history, options.case_count);
  fmt::print("{}", report.summary);
  if (!options.report_path.empty()) {
    if (const Status status = WriteWholeFile(options.report_path, tools::FormatReportJson(report)); !status)
      return status.GetError();
  }
  if (!options.html_path.empty()) {
    if (const Status status = WriteWholeFile(options.html_path, FormatReportHtml(report)); !status)
      return status.GetError();
  }
  return report.is_successful ? 0 : 1;
}

}  // namespace

void AddCheckCommand(CLI::App& app) {
  CLI::App& check = *app.add_subcommand("check", "Check a saved history against the promises");
  const auto options = std::make_shared<CheckOptions>();
  check
      .add_option("directory", options->history_directories,
                  "Directory that --history wrote; one for each generator")
      ->required();
  check.add_option("--report", options->report_path, "Write the JSON report to this file");
  check.add_option("--html", options->html_path, "Plot the run in this self-contained HTML file");
  check.add_option("--faults", options->faults_path, "Replace the faults of a run of `bench --server`");
  check.add_option("--cases", options->case_count, "Cases to list for each kind of finding")
      ->check(CLI::Range(size_t{0}, tools::kMaxSummaryCaseCount))
      ->capture_default_str();
  SetCommandHandler(check, [options] { return CheckHistory(*options); });
}

}  // namespace ronde
