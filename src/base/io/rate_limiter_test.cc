#include "base/io/rate_limiter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(RateLimiterTest, AdmitsBurstAndThenRateForEachKey) {
  RateLimiter limiter({.per_second = 10, .burst = 5});
  const Timestamp start_time(1h);
  EXPECT_TRUE(limiter.TakeTokens("a", start_time, 5));
  EXPECT_FALSE(limiter.TakeTokens("a", start_time + 99ms));
  EXPECT_TRUE(limiter.TakeTokens("b", start_time + 99ms));
  int admitted_count = 0;
  for (TimeDelta offset = 100ms; offset <= 10s; offset += 1ms)
    admitted_count += limiter.TakeTokens("a", start_time + offset) ? 1 : 0;
  EXPECT_EQ(admitted_count, 100);
  EXPECT_FALSE(limiter.TakeTokens("a", start_time + 1h, 6));
}

TEST(RateLimiterTest, BoundsItsKeysAndForgetsIdleOnes) {
  RateLimiter limiter({.per_second = 1, .burst = 1});
  for (size_t index = 0; index < RateLimiter::kMaxKeyCount + 10; ++index)
    ASSERT_TRUE(limiter.TakeTokens(std::to_string(index), Timestamp(1s)));
  EXPECT_EQ(limiter.GetKeyCount(), RateLimiter::kMaxKeyCount);
  EXPECT_FALSE(limiter.TakeTokens("0", Timestamp(1s)));
  EXPECT_TRUE(limiter.TakeTokens("0", Timestamp(2s)));
  EXPECT_EQ(limiter.GetKeyCount(), 1);
}

TEST(RateLimiterTest, TreatsAnIpv6PrefixAsOneClient) {
  const auto get_key = [](const char* text) { return GetClientKey(*SocketAddress::Parse(text)); };
  EXPECT_EQ(get_key("[2001:db8::1]:1"), get_key("[2001:db8::ffff:2]:2"));
  EXPECT_NE(get_key("[2001:db8::1]:1"), get_key("[2001:db8:0:1::1]:1"));
  EXPECT_EQ(get_key("192.0.2.1:1"), get_key("192.0.2.1:2"));
  EXPECT_NE(get_key("192.0.2.1:1"), get_key("192.0.2.2:1"));
}

}  // namespace
}  // namespace ronde
