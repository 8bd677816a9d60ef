#pragma once

#include "base/units.h"

namespace ronde {

// Bounds what one participant can make the cluster relay. The limits exceed two sources of 50 Mbps with three
// layers at 120 frames/s.
class FrameRateLimiter {
 public:
  static constexpr int kMaxFramesPerSecond = 2000;
  static constexpr size_t kMaxBytesPerSecond = 20'000'000;

  bool AdmitFrame(size_t size, Timestamp now) {
    if (now >= window_end_time_) {
      window_end_time_ = now + 1s;
      frame_count_ = 0;
      byte_count_ = 0;
    }
    if (frame_count_ == kMaxFramesPerSecond || byte_count_ + size > kMaxBytesPerSecond) return false;
    ++frame_count_;
    byte_count_ += size;
    return true;
  }

 private:
  Timestamp window_end_time_;
  int frame_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace ronde
