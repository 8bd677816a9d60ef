#include "pipeline/encoding/output_rate_limiter.h"

#include <algorithm>

namespace ronde {

OutputRateLimiter::OutputRateLimiter(DataRate rate) : max_total_size_((rate * 1.19).GetBitsPerSecond() / 8) {}

Timestamp OutputRateLimiter::ScheduleFrame(size_t size, Timestamp now) {
  Timestamp time = now;
  for (; !frames_.empty() && (frames_.front().time + 1s <= time || total_size_ + size > max_total_size_);
       frames_.pop_front()) {
    time = std::max(time, frames_.front().time + 1s);
    total_size_ -= frames_.front().size;
  }
  frames_.push_back({time, size});
  total_size_ += size;
  return time;
}

}  // namespace ronde
