#include "pipeline/encoding/missed_picture_monitor.h"

#include <gtest/gtest.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

class MissedPictureMonitorTest : public testing::Test {
 protected:
  simulation::SimulatedWorld world_;
  int change_count_ = 0;
  MissedPictureMonitor monitor_{world_.AddHost(), 30, [this] { ++change_count_; }};
};

TEST_F(MissedPictureMonitorTest, ReportsARateBelow28FramesPerSecondAndItsEnd) {
  for (const TimeDelta interval : {600ms, 400ms}) {
    for (int index = 0; index < 10; ++index) {
      monitor_.AddMissedPictures(1);
      monitor_.AddEncodedPicture();
      world_.RunFor(interval);
    }
    EXPECT_EQ(monitor_.IsRateReduced(), interval == 400ms);
  }
  world_.RunFor(2s);
  EXPECT_FALSE(monitor_.IsRateReduced());
  EXPECT_EQ(change_count_, 2);
}

TEST_F(MissedPictureMonitorTest, ReportsOneStallOnlyAfterASecond) {
  monitor_.AddMissedPictures(30);
  EXPECT_FALSE(monitor_.IsRateReduced());
  monitor_.AddMissedPictures(1);
  EXPECT_TRUE(monitor_.IsRateReduced());
}

TEST_F(MissedPictureMonitorTest, ReportsRepeatedStalls) {
  monitor_.AddMissedPictures(6);
  monitor_.AddEncodedPicture();
  monitor_.AddMissedPictures(6);
  EXPECT_TRUE(monitor_.IsRateReduced());
}

}  // namespace
}  // namespace ronde
