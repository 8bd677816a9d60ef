#pragma once

#include <optional>

#include "base/io/stale_input_filter.h"
#include "call/protocol/call_state.h"

namespace ronde {

// Detects a pause of this process that exceeds `min_duration`. The input that the sockets have buffered
// meanwhile can date from any time of the pause, so it does not show who is in a call now.
class PauseDetector {
 public:
  explicit PauseDetector(TimeDelta min_duration = kResumeGracePeriod) : min_duration_(min_duration) {}

  // A running process must call it more often than every `min_duration`.
  void RecordActivity(Timestamp now) {
    if (activity_time_ && now - *activity_time_ > min_duration_) {
      pause_start_time_ = *activity_time_ + 1us;
      catch_up_end_time_ = now + StaleInputFilter::kCatchUpTime;
    }
    activity_time_ = now;
  }

  // Returns the start of the pause in which input that is processed at `now` may have arrived.
  std::optional<Timestamp> FindPauseStart(Timestamp now) {
    RecordActivity(now);
    return now < catch_up_end_time_ ? std::optional(pause_start_time_) : std::nullopt;
  }

 private:
  const TimeDelta min_duration_;
  std::optional<Timestamp> activity_time_;
  Timestamp pause_start_time_;
  Timestamp catch_up_end_time_ = Timestamp::min();
};

}  // namespace ronde
