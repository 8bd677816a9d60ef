#include "pipeline/forwarding/screen_rate_meter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

class ScreenRateMeterTest : public testing::Test {
 protected:
  // Returns the number of changes.
  int SendFrames(TimeDelta duration, int rate_kbps, bool is_keyframe = false) {
    int change_count = 0;
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 250ms) {
      meter_.AddFrame(
          {.is_keyframe = is_keyframe, .payload = Bytes(DataRate::FromKbps(rate_kbps).GetBytesIn(250ms))});
      change_count += meter_.UpdateBitrate(DataRate::FromKbps(800), now_) ? 1 : 0;
    }
    return change_count;
  }

  ScreenRateMeter meter_;
  Timestamp now_{100s};
};

TEST_F(ScreenRateMeterTest, ReportsNothingNearDeclaredRateOrForKeyframesAlone) {
  EXPECT_EQ(SendFrames(5s, 1, true), 0);
  EXPECT_EQ(SendFrames(20s, 500), 0);
  EXPECT_FALSE(meter_.GetBitrate());
}

TEST_F(ScreenRateMeterTest, ReportsRateThatCarriesLargeKeyframeInTwoSeconds) {
  meter_.AddFrame({.is_keyframe = true, .payload = Bytes(120'000)});
  SendFrames(60s, 10);
  EXPECT_GE(meter_.GetBitrate().value_or(DataRate::FromKbps(800)), DataRate::FromKbps(480));
}

TEST_F(ScreenRateMeterTest, FollowsSlidesAndVideo) {
  EXPECT_EQ(SendFrames(20s, 10), 1);
  EXPECT_EQ(meter_.GetBitrate(), DataRate::FromKbps(16));
  // A slide of 100 kB.
  SendFrames(1s, 800);
  SendFrames(1s, 10);
  EXPECT_EQ(meter_.GetBitrate()->GetKbps() / 10, 12);
  SendFrames(9s, 800);
  EXPECT_FALSE(meter_.GetBitrate());
  EXPECT_EQ(SendFrames(20s, 10), 0);
  EXPECT_EQ(SendFrames(15s, 10), 1);
}

}  // namespace
}  // namespace ronde
