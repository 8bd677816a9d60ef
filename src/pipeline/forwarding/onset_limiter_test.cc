#include "pipeline/forwarding/onset_limiter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(OnsetLimiterTest, AdmitsEachTurnButOnlyFourFalseStartsAMinute) {
  constexpr ParticipantId kChallenger{2};
  constexpr Timestamp kStart{1h};
  OnsetLimiter limiter;
  int onset_count = 0;
  for (Timestamp time = kStart; time < kStart + 60s; time += 100ms)
    onset_count += limiter.AdmitOnset(kChallenger, time) ? 1 : 0;
  EXPECT_EQ(onset_count, 4);
  limiter.SetActiveSpeaker(kChallenger);
  EXPECT_TRUE(limiter.AdmitOnset(kChallenger, kStart + 59s));
}

}  // namespace
}  // namespace ronde
