#include "call/state/usage_meter.h"

#include <gtest/gtest.h>

#include "call/state/meter_confirmation.h"

namespace ronde {
namespace {

constexpr WallTime kMidnight{std::chrono::days(100)};

TEST(UsageMeterTest, CountsLeavesInAnyOrderWithTheirOwnTimes) {
  std::array<TimeDelta, 4> offsets = {-40s, -5s, 7s, 30s};
  do {
    UsageMeter meter;
    meter.SetParticipantCount(4, kMidnight - 60s);
    uint32_t count = 4;
    for (const TimeDelta offset : offsets) meter.RemoveParticipant(--count, kMidnight + offset);
    EXPECT_EQ(meter.days.at(99).participant_time, 20s + 55s + 60s + 60s);
    EXPECT_EQ(meter.days.at(100).participant_time, 7s + 30s);
  } while (std::ranges::next_permutation(offsets).found);
}

TEST(UsageMeterTest, TakesBackNoTimeThatItHasSkipped) {
  UsageMeter meter;
  meter.SetParticipantCount(2, kMidnight);
  SkipUsage(meter, kMidnight + 100s, kMidnight + 200s);
  meter.RemoveParticipant(1, kMidnight + 210s);
  meter.RemoveParticipant(0, kMidnight + 150s);
  EXPECT_EQ(meter.days.at(100).participant_time, 110s + 100s);
}

}  // namespace
}  // namespace ronde
