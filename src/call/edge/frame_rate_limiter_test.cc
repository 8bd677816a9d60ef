#include "call/edge/frame_rate_limiter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

int CountAdmittedFrames(size_t size, TimeDelta interval) {
  FrameRateLimiter limiter;
  int frame_count = 0;
  for (Timestamp now(100s); now < Timestamp(103s); now += interval)
    frame_count += limiter.AdmitFrame(size, now);
  return frame_count;
}

TEST(FrameRateLimiterTest, LimitsFramesAndBytesInEachSecond) {
  EXPECT_EQ(CountAdmittedFrames(10'000, 1ms), 3000);
  EXPECT_EQ(CountAdmittedFrames(100, 100us), 3 * 2000);
  EXPECT_EQ(CountAdmittedFrames(1'000'000, 10ms), 3 * 20);
}

}  // namespace
}  // namespace ronde
