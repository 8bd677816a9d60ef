#include "tools/loadgen/reconnect_backoff.h"

#include <algorithm>

namespace ronde::tools {
namespace {

// After an error other than `unavailable`, which another node would probably repeat.
constexpr TimeDelta kRejectedJoinDelay = 500ms;

}  // namespace

void ReconnectBackoff::RecordJoin() {
  join_time_ = scheduler_.GetNow();
  refusal_backoff_.Reset();
  unanswered_join_count_ = outage_refusal_count_ = 0;
}

TimeDelta ReconnectBackoff::RecordFailedJoin(const SessionFailure& failure) {
  if (failure.error_code.empty()) {
    ++unanswered_join_count_;
    return TakeFailureDelay();
  }
  if (failure.error_code == "redirect") return 0us;
  if (failure.error_code != "unavailable") return kRejectedJoinDelay;
  if (failure.cause == "control_plane_unavailable") {
    const TimeDelta spread = failure.retry_after * std::min(outage_refusal_count_++, kMaxJoinRetrySpread);
    return failure.retry_after + TimeDelta(scheduler_.GenerateRandom() % (spread.count() + 1));
  }
  return std::max(refusal_backoff_.TakeDelay(scheduler_), failure.retry_after);
}

TimeDelta ReconnectBackoff::RecordFailedConnection(bool has_timed_out) {
  if (has_timed_out) ++unanswered_join_count_;
  return refusal_backoff_.TakeDelay(scheduler_);
}

TimeDelta ReconnectBackoff::RecordLostSession() {
  if (scheduler_.GetNow() - join_time_ >= kStableSessionDuration) failure_count_ = 0;
  failure_count_ = std::min(failure_count_, kMaxLostSessionRetryIndex);
  return TakeFailureDelay();
}

TimeDelta ReconnectBackoff::TakeFailureDelay() {
  return AddJitter(kFailureBackoff.GetMaxDelay(failure_count_++), scheduler_);
}

}  // namespace ronde::tools
