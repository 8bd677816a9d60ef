#include "cli/random_faults.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <charconv>
#include <cstring>
#include <map>

#include "tools/checker/run_analysis.h"
#include "tools/simulator/simulation_run.h"

namespace ronde {
namespace {

// A seed takes under a second, and about ten with a sanitizer.
constexpr rlim_t kCpuLimitSeconds = 120;
constexpr uint64_t kProgressInterval = 500;

// Returns one line for each run error and for each violated promise.
std::string FindFailures(uint64_t seed, tools::RandomDeployment deployment,
                         const tools::WorkloadOverrides& overrides) {
  const Result<tools::Workload> workload =
      tools::ParseWorkload(tools::GenerateRandomWorkload(seed, deployment), "random", overrides);
  Result<tools::RunPlan> plan = workload ? tools::CreateRunPlan(*workload) : workload.GetError();
  const Result<tools::RunHistory> history = plan ? tools::RunSimulation(*std::move(plan)) : plan.GetError();
  const tools::RunAnalysis analysis =
      history ? tools::AnalyzeRun(*history) : tools::RunAnalysis{.run_errors = {history.GetError().message}};
  std::string text;
  for (const std::string& error : analysis.run_errors)
    text += fmt::format("seed {}: error: {}\n", seed, error);
  for (const auto& [key, member] : tools::kPromiseKeys) {
    const tools::PromiseFindings& findings = analysis.findings.*member;
    if (findings.violation_count == 0) continue;
    text += fmt::format("seed {}: {}={}, first at {}\n", seed, key, findings.violation_count,
                        findings.first_violations.GetCases().begin()->second);
  }
  return text;
}

[[noreturn]] void RunChildProcess(uint64_t seed, tools::RandomDeployment deployment,
                                  const tools::WorkloadOverrides& overrides) {
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const std::string failures = FindFailures(seed, deployment, overrides);
  fmt::print("{}", failures);
  std::exit(failures.empty() ? 0 : 1);
}

// Returns a negative value for invalid text.
int64_t ParseSeed(std::string_view text) {
  int64_t seed = -1;
  return std::from_chars(text.begin(), text.end(), seed).ptr == text.end() ? seed : -1;
}

Error MakeSystemError(std::string_view operation) {
  return {ErrorCode::kUnavailable,
          fmt::format("{} failed: {}", operation, std::generic_category().message(errno))};
}

}  // namespace

Result<SeedRange> ParseSeedRange(std::string_view text) {
  const size_t separator = text.find("..");
  const int64_t first = ParseSeed(text.substr(0, separator));
  const int64_t last = separator == text.npos ? first : ParseSeed(text.substr(separator + 2));
  if (first < 0 || last < first) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("--seeds={:?}: expected N, or A..B with 0 <= A <= B", text)};
  }
  return SeedRange{static_cast<uint64_t>(first), static_cast<uint64_t>(last)};
}

Result<int> RunRandomFaults(SeedRange seeds, int job_count, tools::RandomDeployment deployment,
                            const tools::WorkloadOverrides& overrides) {
  const uint64_t seed_count = seeds.last - seeds.first + 1;
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t next_seed = seeds.first;
  uint64_t failure_count = 0;
  for (uint64_t finished_count = 1; finished_count <= seed_count; ++finished_count) {
    for (; next_seed <= seeds.last && std::ssize(running_seeds) < job_count; ++next_seed) {
      std::fflush(stdout);
      const pid_t process_id = fork();
      if (process_id < 0) return MakeSystemError("fork");
      if (process_id == 0) RunChildProcess(next_seed, deployment, overrides);
      running_seeds[process_id] = next_seed;
    }
    int status = 0;
    const pid_t process_id = wait(&status);
    if (process_id < 0) return MakeSystemError("wait");
    const uint64_t seed = running_seeds.at(process_id);
    running_seeds.erase(process_id);
    if (WIFSIGNALED(status)) fmt::print("seed {}: error: {}\n", seed, strsignal(WTERMSIG(status)));
    if (status != 0) {
      ++failure_count;
      fmt::print("seed {0}: FAILED; replay with: ronde simulate --random-faults --seed {0}{1}{2}\n", seed,
                 deployment == tools::RandomDeployment::kRegions ? " --regions" : "",
                 overrides.placement ? " --placement " + *overrides.placement : "");
    }
    if (finished_count % kProgressInterval == 0) {
      fmt::print(stderr, "{} of {} seeds finished, {} failed\n", finished_count, seed_count, failure_count);
    }
  }
  fmt::print("Result: {}, {} of {} seeds failed\n", failure_count == 0 ? "OK" : "FAILED", failure_count,
             seed_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace ronde
