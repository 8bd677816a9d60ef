#include "pipeline/relay/keyframe_request_limiter.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace ronde {
namespace {

constexpr Timestamp kStartTime{100s};

TEST(KeyframeRequestLimiterTest, RepeatsRequestUntilKeyframeArrives) {
  KeyframeRequestLimiter limiter;
  EXPECT_FALSE(limiter.PollDueRequest(kStartTime));
  limiter.AddRequest();
  EXPECT_TRUE(limiter.PollDueRequest(kStartTime));
  EXPECT_FALSE(limiter.PollDueRequest(kStartTime + 599ms));
  EXPECT_TRUE(limiter.PollDueRequest(kStartTime + 600ms));
  limiter.ClearRequest();
  EXPECT_EQ(limiter.GetNextDeadline(), std::nullopt);
}

TEST(KeyframeRequestLimiterTest, SpacesRequestsFurtherThanLibwebrtcRequires) {
  KeyframeRequestLimiter limiter;
  limiter.AddRequest();
  ASSERT_TRUE(limiter.PollDueRequest(kStartTime));
  limiter.ClearRequest();
  limiter.AddRequest();
  EXPECT_FALSE(limiter.PollDueRequest(kStartTime + 300ms));
  EXPECT_TRUE(limiter.PollDueRequest(kStartTime + 330ms));
}

TEST(KeyframeRequestLimiterTest, EncoderReturnsToSustainedRateAfterBurst) {
  KeyframeRequestLimiter limiter(kEncoderKeyframeRate);
  Timestamp now = kStartTime;
  for (const TimeDelta expected_time : {0ms, 200ms, 400ms, 1100ms, 2200ms}) {
    limiter.AddRequest();
    now = std::max(now, limiter.GetNextDeadline().value());
    EXPECT_EQ(now - kStartTime, expected_time);
    ASSERT_TRUE(limiter.PollDueRequest(now));
    limiter.ClearRequest();
  }
}

TEST(KeyframeRequestLimiterTest, RepeatsIgnoredRequestsSoonerButNotIndefinitely) {
  KeyframeRequestLimiter limiter;
  limiter.AddRequest();
  std::vector<TimeDelta> send_times;
  for (TimeDelta time{}; time < 20s; time += 10ms) {
    limiter.HandleDeltaFrame(kStartTime + time);
    if (limiter.PollDueRequest(kStartTime + time)) send_times.push_back(time);
  }
  EXPECT_EQ(std::vector(send_times.begin(), send_times.begin() + 6),
            (std::vector<TimeDelta>{0ms, 330ms, 1250ms, 1580ms, 2500ms, 2830ms}));
  EXPECT_EQ(send_times.back() - send_times.end()[-2], 1s);
}

RC_GTEST_PROP(KeyframeRequestLimiterTest, DefersRequestsAndSendsAtMostTwoPerSecond, ()) {
  KeyframeRequestLimiter limiter;
  Timestamp now = kStartTime;
  std::vector<Timestamp> send_times;
  for (const int pause_ms : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 1500))) {
    now += pause_ms * 1ms;
    limiter.AddRequest();
    const Timestamp deadline = std::max(now, limiter.GetNextDeadline().value());
    RC_ASSERT(deadline - now <= 1250ms);
    RC_ASSERT(limiter.PollDueRequest(deadline));
    limiter.ClearRequest();
    send_times.push_back(now = deadline);
  }
  for (size_t index = 2; index < send_times.size(); ++index) {
    RC_ASSERT(send_times[index] - send_times[index - 2] > 1200ms);
  }
}

}  // namespace
}  // namespace ronde
