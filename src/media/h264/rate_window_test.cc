#include "media/h264/rate_window.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace ronde::h264 {
namespace {

TEST(RateWindowTest, KeepsEachSecondWithinItsLimitAndLeavesEachFrameRoom) {
  constexpr int kMeanSize = 1000;
  std::minstd_rand random;
  for (const int frame_rate : {15, 30}) {
    RateWindow window(frame_rate, kMeanSize);
    std::vector<int> sizes(frame_rate);
    for (int index = 0; index < 5000; ++index) {
      const bool is_keyframe = random() % 70 == 0;
      const FrameBudget budget = window.GetBudget(is_keyframe);
      ASSERT_GE(budget.max_size, kMeanSize / 3);
      sizes.push_back(std::array{budget.max_size, budget.target_size, 10}[random() % 3]);
      window.AddFrame(sizes.back(), is_keyframe);
      ASSERT_LE(std::reduce(sizes.end() - frame_rate, sizes.end()), 1.15 * frame_rate * kMeanSize);
    }
  }
}

TEST(RateWindowTest, KeepsTheMeanOfFramesThatIgnoreTheirTarget) {
  RateWindow window(30, 1000);
  int total_size = 0;
  for (int index = 0; index < 3000; ++index) {
    const int size = window.GetBudget(false).max_size;
    window.AddFrame(size, false);
    total_size += size;
  }
  EXPECT_NEAR(total_size, 3'000'000, 30'000);
}

TEST(RateWindowTest, MakesRoomForLargePeriodicKeyframes) {
  RateWindow window(30, 1000);
  FrameBudget budget;
  for (int index = 0; index <= 240; ++index) {
    budget = window.GetBudget(index % 60 == 0);
    window.AddFrame(index % 60 == 0 ? budget.max_size : budget.target_size, index % 60 == 0);
  }
  EXPECT_GT(budget.max_size, 11'000);
}

}  // namespace
}  // namespace ronde::h264
