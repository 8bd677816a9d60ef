#pragma once

#include <optional>

#include "base/units.h"

namespace ronde {

// Limits the keyframe requests towards one sender layer or encoder. A request after a quiet period is due at
// once; sustained requests are due about once a second, and never more than two in any 1.2 s. A request
// stays pending, and is repeated, until a keyframe arrives.
//
// After `AddRequest`, and at `GetNextDeadline`, call `PollDueRequest` and send a request if it returns true.
class KeyframeRequestLimiter {
 public:
  void AddRequest() { is_pending_ = true; }
  // Call for each keyframe, requested or not, before it is published; also when nobody needs one any more.
  void ClearRequest();
  bool HasPendingRequest() const { return is_pending_; }

  bool PollDueRequest(Timestamp now);
  // Absent if no request is pending. May be in the past.
  std::optional<Timestamp> GetNextDeadline() const;

 private:
  bool is_pending_ = false;
  bool is_awaiting_keyframe_ = false;
  std::optional<Timestamp> last_send_time_;
  std::optional<Timestamp> second_last_send_time_;
  // When the request rate, averaged over the past, is back at the sustained rate.
  Timestamp conforming_time_{};
};

}  // namespace ronde
