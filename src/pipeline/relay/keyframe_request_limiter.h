#pragma once

#include <array>
#include <optional>

#include "base/units.h"

namespace ronde {

struct KeyframeRate {
  // A keyframe is about six frames in size, so one per second adds a sixth to a 30 frames/s stream.
  TimeDelta sustained_interval{};
  // How many requests may follow a quiet period, and how closely.
  int burst_count = 0;
  TimeDelta min_interval{};
  // No interval of this length holds more than two requests.
  TimeDelta pair_window{};
};

// libwebrtc ignores a request within 300 ms of the previous one. The window's margin over one second absorbs
// jitter on the way to the sender.
inline constexpr KeyframeRate kSenderKeyframeRate{1s, 2, 330ms, 1250ms};
// The viewers of a failed node return over about 300 ms, and each needs a keyframe.
inline constexpr KeyframeRate kEncoderKeyframeRate{1100ms, 3, 200ms};

// Limits the keyframe requests towards one sender layer or encoder. A request after a quiet period is due at
// once; sustained requests are due about once a second. A request
// stays pending, and is repeated, until a keyframe arrives.
//
// After `AddRequest`, and at `GetNextDeadline`, call `PollDueRequest` and send a request if it returns true.
class KeyframeRequestLimiter {
 public:
  explicit KeyframeRequestLimiter(KeyframeRate rate = kSenderKeyframeRate) : rate_(rate) {}

  void AddRequest() { is_pending_ = true; }
  // Call for each keyframe, requested or not, before it is published; also when nobody needs one any more.
  void ClearRequest();
  // Call for each other frame of a sender that answers within `min_interval` unless it ignores the request.
  // An ignored request has cost nothing, so it is repeated sooner, a few times in a row.
  void HandleDeltaFrame(Timestamp now);
  bool HasPendingRequest() const { return is_pending_; }

  bool PollDueRequest(Timestamp now);
  // Counts a request that another node has sent. Call in order of `send_time`.
  void RecordRequest(Timestamp send_time);
  // The last two, oldest first.
  std::array<std::optional<Timestamp>, 2> GetSendTimes() const { return {second_last_send_time_, last_send_time_}; }
  // Absent if no request is pending. May be in the past.
  std::optional<Timestamp> GetNextDeadline() const;

 private:
  KeyframeRate rate_;
  bool is_pending_ = false;
  bool is_awaiting_keyframe_ = false;
  uint8_t ignored_request_count_ = 0;
  std::optional<Timestamp> last_send_time_;
  std::optional<Timestamp> second_last_send_time_;
  // When the request rate, averaged over the past, is back at the sustained rate.
  Timestamp conforming_time_{};
};

}  // namespace ronde
