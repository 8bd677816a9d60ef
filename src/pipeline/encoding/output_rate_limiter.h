#pragma once

#include <deque>

#include "base/units.h"

namespace ronde {

// Keeps each second of a rendition within 20% above its rate, whatever a codec library makes of its pictures.
class OutputRateLimiter {
 public:
  explicit OutputRateLimiter(DataRate rate);

  // Returns when a frame of `size` bytes that is ready at `now` may be written. One that exceeds the limit by
  // itself waits for an empty second. The previous frame's time must have come.
  Timestamp ScheduleFrame(size_t size, Timestamp now);

 private:
  struct WrittenFrame {
    Timestamp time;
    size_t size = 0;
  };

  const size_t max_total_size_;
  // Those of the last second.
  std::deque<WrittenFrame> frames_;
  size_t total_size_ = 0;
};

}  // namespace ronde
