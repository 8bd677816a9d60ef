#include "pipeline/encoding/output_rate_limiter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(OutputRateLimiterTest, HoldsFrameUntilEnoughHasLeftTheLastSecond) {
  OutputRateLimiter limiter(DataRate::FromKbps(80));
  for (TimeDelta time = 0s; time < 2s; time += 100ms)
    EXPECT_EQ(limiter.ScheduleFrame(1000, Timestamp(time)), Timestamp(time));
  EXPECT_EQ(limiter.ScheduleFrame(5000, Timestamp(2s)), Timestamp(2300ms));
  EXPECT_EQ(limiter.ScheduleFrame(20'000, Timestamp(2400ms)), Timestamp(3300ms));
}

}  // namespace
}  // namespace ronde
