#include "tools/loadgen/reconnect_backoff.h"

#include <algorithm>

namespace ronde::tools {
namespace {

// One for each standby.
constexpr int kImmediateRefusalCount = 4;
constexpr TimeDelta kMinRefusalDelay = 100ms;
// A refusal is cheap for a node, and this delay is part of the time to resume after an outage.
constexpr TimeDelta kMaxRefusalDelay = 400ms;
// After an error other than `unavailable`, which another node would probably repeat.
constexpr TimeDelta kRejectedJoinDelay = 500ms;

constexpr int kImmediateFailureCount = 2;
constexpr TimeDelta kMinFailureDelay = 250ms;
constexpr TimeDelta kMaxFailureDelay = 8s;
constexpr TimeDelta kStableSessionDuration = 10s;

constexpr TimeDelta kMinJoinTimeout = 1s;
constexpr TimeDelta kMaxJoinTimeout = 4s;

TimeDelta DoubleRepeatedly(TimeDelta value, int count, TimeDelta max_value) {
  for (; count > 0 && value < max_value; --count) value *= 2;
  return std::min(value, max_value);
}

}  // namespace

void ReconnectBackoff::RecordJoin() {
  join_time_ = scheduler_.GetNow();
  refusal_count_ = 0;
  unanswered_join_count_ = 0;
}

TimeDelta ReconnectBackoff::RecordRefusal() {
  const int step = refusal_count_++ - kImmediateRefusalCount;
  return step < 0 ? 0us : AddJitter(DoubleRepeatedly(kMinRefusalDelay, step, kMaxRefusalDelay), scheduler_);
}

TimeDelta ReconnectBackoff::RecordUnansweredJoin() {
  ++unanswered_join_count_;
  return RecordFailure();
}

TimeDelta ReconnectBackoff::RecordFailedJoin(std::string_view error_code) {
  if (error_code.empty()) return RecordUnansweredJoin();
  if (error_code == "redirect") return 0us;
  return error_code == "unavailable" ? RecordRefusal() : kRejectedJoinDelay;
}

TimeDelta ReconnectBackoff::RecordLostSession() {
  if (scheduler_.GetNow() - join_time_ >= kStableSessionDuration) failure_count_ = 0;
  return RecordFailure();
}

TimeDelta ReconnectBackoff::RecordFailure() {
  const int step = failure_count_++ - kImmediateFailureCount;
  return step < 0 ? 0us : AddJitter(DoubleRepeatedly(kMinFailureDelay, step, kMaxFailureDelay), scheduler_);
}

TimeDelta ReconnectBackoff::GetJoinTimeout() const {
  return DoubleRepeatedly(kMinJoinTimeout, unanswered_join_count_, kMaxJoinTimeout);
}

}  // namespace ronde::tools
