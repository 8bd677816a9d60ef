#include "pipeline/relay/keyframe_request_limiter.h"

#include <algorithm>

namespace ronde {
namespace {

// Exceeds the time to request, encode and pace a keyframe on a 300 kbps link, so only a lost request repeats.
constexpr TimeDelta kRetryInterval = 600ms;
// A sender that ignores more requests in a row probably ignores all.
constexpr int kMaxIgnoredRequestCount = 6;

}  // namespace

void KeyframeRequestLimiter::ClearRequest() {
  is_pending_ = false;
  is_awaiting_keyframe_ = false;
  ignored_request_count_ = 0;
}

void KeyframeRequestLimiter::HandleDeltaFrame(Timestamp now) {
  if (!is_awaiting_keyframe_ || now - *last_send_time_ < rate_.min_interval ||
      ignored_request_count_ == kMaxIgnoredRequestCount)
    return;
  ++ignored_request_count_;
  is_awaiting_keyframe_ = false;
  conforming_time_ -= rate_.sustained_interval;
}

bool KeyframeRequestLimiter::PollDueRequest(Timestamp now) {
  const std::optional<Timestamp> deadline = GetNextDeadline();
  if (!deadline || now < *deadline) return false;
  is_awaiting_keyframe_ = true;
  RecordRequest(now);
  return true;
}

void KeyframeRequestLimiter::RecordRequest(Timestamp send_time) {
  second_last_send_time_ = last_send_time_;
  last_send_time_ = send_time;
  conforming_time_ = std::max(conforming_time_, send_time) + rate_.sustained_interval;
}

std::optional<Timestamp> KeyframeRequestLimiter::GetNextDeadline() const {
  if (!is_pending_) return std::nullopt;
  if (!last_send_time_) return Timestamp{};
  Timestamp deadline =
      std::max(conforming_time_ - rate_.sustained_interval * (rate_.burst_count - 1),
               *last_send_time_ + (is_awaiting_keyframe_ ? kRetryInterval : rate_.min_interval));
  if (second_last_send_time_) deadline = std::max(deadline, *second_last_send_time_ + rate_.pair_window);
  return deadline;
}

}  // namespace ronde
