#include "relay/keyframe_request_limiter.h"

#include <algorithm>

namespace ronde {
namespace {

// A keyframe is about six frames in size, so one per second adds a sixth to a 30 frames/s stream.
constexpr TimeDelta kSustainedInterval = 1s;
// Holds at most two requests. The margin over one second absorbs jitter on the way to the sender.
constexpr TimeDelta kBurstWindow = 1250ms;
// libwebrtc ignores a request within 300 ms of the previous one, which would use up the burst for nothing.
constexpr TimeDelta kMinInterval = 330ms;
// Exceeds the time to request, encode and pace a keyframe on a 300 kbps link, so only a lost request repeats.
constexpr TimeDelta kRetryInterval = 600ms;

}  // namespace

void KeyframeRequestLimiter::ClearRequest() {
  is_pending_ = false;
  is_awaiting_keyframe_ = false;
}

bool KeyframeRequestLimiter::PollDueRequest(Timestamp now) {
  const std::optional<Timestamp> deadline = GetNextDeadline();
  if (!deadline || now < *deadline) return false;
  is_awaiting_keyframe_ = true;
  second_last_send_time_ = last_send_time_;
  last_send_time_ = now;
  conforming_time_ = std::max(conforming_time_, now) + kSustainedInterval;
  return true;
}

std::optional<Timestamp> KeyframeRequestLimiter::GetNextDeadline() const {
  if (!is_pending_) return std::nullopt;
  if (!last_send_time_) return Timestamp{};
  Timestamp deadline = std::max(conforming_time_ - kSustainedInterval,
                                *last_send_time_ + (is_awaiting_keyframe_ ? kRetryInterval : kMinInterval));
  if (second_last_send_time_) deadline = std::max(deadline, *second_last_send_time_ + kBurstWindow);
  return deadline;
}

}  // namespace ronde
