#include "platform/etcd_load_limiter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(EtcdLoadLimiterTest, BoundsAttemptsOnlyWhileMostAnswersAreSlow) {
  EtcdLoadLimiter limiter;
  for (int index = 0; index < 3; ++index) limiter.StartAttempt(/*is_read_only=*/true);
  for (int index = 0; index < 4; ++index) limiter.AddResponseTime(700ms);
  EXPECT_TRUE(limiter.CanStartAttempt(true)) << "an election delays this many answers";

  limiter.AddResponseTime(700ms);
  EXPECT_EQ(limiter.GetSlowResponseTime(), 700ms);
  EXPECT_FALSE(limiter.CanStartAttempt(true));
  EXPECT_TRUE(limiter.CanStartAttempt(false));
  for (int index = 0; index < 2; ++index) limiter.EndAttempt(true);
  EXPECT_TRUE(limiter.CanStartAttempt(true));

  for (int index = 0; index < 5; ++index) limiter.AddResponseTime(5ms);
  EXPECT_EQ(limiter.GetSlowResponseTime(), 0us);
}

}  // namespace
}  // namespace ronde
