#include "call/state/recent_results.h"

#include <fmt/format.h>

#include "call/protocol/control_plane_error.h"
#include "call/state/apply_command.h"

namespace ronde {
namespace {

bool HasExpired(WallTime time, WallTime now) { return std::chrono::abs(now - time) > kResultRetention; }

}  // namespace

void RecentResults::TakeResults(const CallHead& committed_head, CallHead& head, WallTime now) {
  for (; !command_ids_.empty() && HasExpired(results_.at(command_ids_.front()).time, now);
       command_ids_.pop_front())
    results_.erase(command_ids_.front());
  if (head.dropped_results && HasExpired(head.dropped_results->time, now)) head.dropped_results.reset();
  std::vector<RecentResult>& results = head.recent_results;
  auto end = results.begin();
  // A result of this transaction stays, since the transaction may fail or have an unknown outcome.
  for (; static_cast<size_t>(results.end() - end) > kMaxStoredCount &&
         std::ranges::count(committed_head.recent_results, end->command_id, &RecentResult::command_id) > 0;
       ++end) {
    if (results_.emplace(end->command_id, *end).second) command_ids_.push_back(end->command_id);
    const WallTime request_time = end->request_time.value_or(end->time);
    head.dropped_results = {
        head.dropped_results ? std::max(head.dropped_results->max_request_time, request_time) : request_time,
        now};
  }
  results.erase(results.begin(), end);
}

std::optional<Result<CommandResult>> RecentResults::FindResult(const CallHead& head,
                                                               const CallCommand& command,
                                                               WallTime now) const {
  if (command.id == 0) return std::nullopt;
  if (const auto entry = std::ranges::find(head.recent_results, command.id, &RecentResult::command_id);
      entry != head.recent_results.end())
    return entry->result;
  if (const auto entry = results_.find(command.id); entry != results_.end()) return entry->second.result;
  if (!unknown_results_ || HasExpired(unknown_results_->time, now) ||
      command.request_time > unknown_results_->max_request_time)
    return std::nullopt;
  return MakeControlPlaneError(
      fmt::format("it is unknown whether an earlier controller has committed command_id={}", command.id));
}

}  // namespace ronde
