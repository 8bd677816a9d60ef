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
constexpr TimeDelta kRequestTimeout = 2s;

// Two nodes observe a step at slightly different times.
bool IsSameStep(const ClockStep& first, const ClockStep& second) {
  return std::chrono::abs(first.previous_time - second.previous_time) < ClockStep::kMinSize &&
         std::chrono::abs(first.next_time - second.next_time) < ClockStep::kMinSize;
}

Task<Result<std::vector<ClockStep>>> StoreClockSteps(RecordingContext& context,
                                                     std::vector<ClockStep> observed_steps) {
  RecordingCatalog& catalog = context.catalog;
  const Scheduler& scheduler = context.scheduler;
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
  for (const ClockStep& step : observed_steps) {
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

}  // namespace

Task<Result<std::vector<ClockStep>>> SynchronizeClockSteps(RecordingContext& context) {
  return StoreClockSteps(context, ListClockSteps(context.scheduler));
}

Task<Status> CollectClockSteps(RecordingContext& context) {
  const ClockStepsRequest request;
  std::vector<Task<Result<std::vector<ClockStep>>>> calls;
  for (const NodeRecord& node : context.membership.GetLiveNodes())
    calls.push_back(context.CallNode(node.identity.id, request, kRequestTimeout));
  // Each node has the steps since its start, so the longest list contains the others.
  std::vector<ClockStep> longest_steps;
  for (const Task<Result<std::vector<ClockStep>>>& call : calls) {
    const Result<std::vector<ClockStep>> steps = co_await call;
    if (!steps) co_return steps.GetError();
    if (steps->size() > longest_steps.size()) longest_steps = *steps;
  }
  if (longest_steps.empty()) co_return kOk;
  const Result<std::vector<ClockStep>> steps = co_await StoreClockSteps(context, longest_steps);
  co_return steps ? Status(kOk) : steps.GetError();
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
