#include "media/policy/video_budget.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr DataRate kLowRate = DataRate::FromKbps(160);
constexpr DataRate kHighRate = DataRate::FromKbps(540);

TEST(VideoBudgetTest, FallsAtOnceAndRisesAfterDelay) {
  VideoBudget budget;
  const Timestamp start(100s);
  budget.UpdateBudget(kHighRate * 2, kHighRate, start - 10s);
  EXPECT_EQ(budget.UpdateBudget(kLowRate, kHighRate, start), kLowRate);
  EXPECT_EQ(budget.UpdateBudget(kHighRate * 2, kLowRate, start + 100ms), kLowRate);
  EXPECT_GT(budget.UpdateBudget(kHighRate * 2, kLowRate, start + 1s), kHighRate);
}

TEST(VideoBudgetTest, BacksOffWhenEveryUpgradeOverusesTheLink) {
  VideoBudget budget;
  DataRate allocated_rate = kLowRate;
  int upgrade_count = 0;
  Timestamp upgrade_time;
  for (Timestamp now(100s); now < Timestamp(400s); now += 100ms) {
    // The estimate overstates the link until the higher layer has been sent for 500 ms.
    const bool is_overused = allocated_rate == kHighRate && now - upgrade_time >= 500ms;
    const DataRate available_rate = DataRate::FromKbps(is_overused ? 400 : 700);
    const DataRate next_rate =
        budget.UpdateBudget(available_rate, allocated_rate, now) >= kHighRate ? kHighRate : kLowRate;
    if (next_rate > allocated_rate) {
      ++upgrade_count;
      upgrade_time = now;
    }
    allocated_rate = next_rate;
  }
  EXPECT_GE(upgrade_count, 5);
  EXPECT_LE(upgrade_count, 17);
}

}  // namespace
}  // namespace ronde
