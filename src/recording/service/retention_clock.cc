#include "recording/service/retention_clock.h"

#include <algorithm>
#include <ranges>

#include "base/record_format.h"

namespace ronde {
namespace {

struct StoredSteps {
  std::vector<ClockStep> steps;

  RONDE_SERIALIZE(steps)
};
using StepsFormat = RecordFormat<StoredSteps, 1>;

constexpr std::string_view kStepsKey = "recording-clock-steps";
constexpr size_t kMaxStepCount = 256;

// Two nodes observe a step at slightly different times.
bool IsSameStep(const ClockStep& first, const ClockStep& second) {
  return std::chrono::abs(first.previous_time - second.previous_time) < ClockStep::kMinSize &&
         std::chrono::abs(first.next_time - second.next_time) < ClockStep::kMinSize;
}

}  // namespace

Task<Result<std::vector<ClockStep>>> SynchronizeClockSteps(RecordingCatalog& catalog,
                                                           const Scheduler& scheduler) {
  const std::string key(kStepsKey);
  MetadataTransaction transaction;
  transaction.reads = {{key}};
  Result<MetadataResponse> response = co_await catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  const std::vector<MetadataEntry> entries = response->reads.at(0);
  const Result<StoredSteps> stored =
      entries.empty() ? StoredSteps() : StepsFormat::Decode(entries[0].value, key);
  if (!stored) co_return stored.GetError();
  std::vector<ClockStep> steps = stored->steps;
  for (const ClockStep& step : ListClockSteps(scheduler)) {
    if (std::ranges::none_of(stored->steps, std::bind_front(IsSameStep, step))) steps.push_back(step);
  }
  // The clock was set back while no node ran.
  if (!steps.empty() && scheduler.GetWallTime() + ClockStep::kMinSize < steps.back().next_time)
    steps.push_back({steps.back().next_time, scheduler.GetWallTime()});
  if (steps.size() == stored->steps.size()) co_return steps;
  if (steps.size() > kMaxStepCount) steps.erase(steps.begin(), steps.end() - kMaxStepCount);
  transaction.reads.clear();
  transaction.conditions = {{key, entries.empty() ? 0 : entries[0].revision}};
  transaction.writes = {{key, StepsFormat::Encode({steps})}};
  response = co_await catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (!response->conditions_held)
    co_return Error{ErrorCode::kUnavailable, "another node has changed the steps of the cluster clock"};
  co_return steps;
}

TimeDelta MeasureAge(WallTime time, WallTime now, std::span<const ClockStep> steps) {
  TimeDelta age{};
  for (const ClockStep& step : std::views::reverse(steps)) {
    if (step.next_time - ClockStep::kMinSize <= time && time <= now + ClockStep::kMinSize) break;
    age += now - step.next_time;
    now = step.previous_time;
  }
  return age + (now - time);
}

}  // namespace ronde
