#include "call/edge/screen_backlog.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

using Level = ScreenBacklog::Level;

TEST(ScreenBacklogTest, RisesForSlideAndOverflowsOnlyWithFurtherSlides) {
  const Timestamp start{100s};
  ScreenBacklog backlog;
  backlog.SetRate(DataRate::FromKbps(160));
  EXPECT_FALSE(backlog.AddFrame(4000, start));
  EXPECT_TRUE(backlog.AddFrame(96'000, start));
  EXPECT_FALSE(backlog.AddFrame(200, start + 1s));
  EXPECT_EQ(backlog.GetLevel(start + 1s), Level::kHigh);
  EXPECT_TRUE(backlog.AddFrame(20'000, start + 1s));
  EXPECT_EQ(backlog.GetLevel(start + 6s), Level::kOverflow);
  EXPECT_FALSE(backlog.AddFrame(4000, start + 7s));
  EXPECT_EQ(backlog.GetLevel(start + 7s), Level::kLow);
}

TEST(ScreenBacklogTest, CameraFramesProlongOnlyAnExistingBacklog) {
  const Timestamp start{100s};
  ScreenBacklog backlog;
  backlog.SetRate(DataRate::FromKbps(160));
  backlog.AddOtherFrame(20'000, start);
  backlog.AddFrame(20'000, start);
  backlog.AddOtherFrame(10'000, start + 500ms);
  EXPECT_EQ(backlog.GetDrainTime(), start + 1500ms);
}

}  // namespace
}  // namespace ronde
