#include "media/model/frame_dependencies.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

class FrameDependenciesTest : public testing::Test {
 protected:
  Frame CreateFrame(uint8_t temporal_layer, bool is_layer_sync = false, bool is_keyframe = false) {
    Frame frame{.is_keyframe = is_keyframe, .temporal_layer = temporal_layer};
    chain.LinkFrame(frame, is_layer_sync);
    return frame;
  }

  ReferenceChain chain;
  DecodabilityTracker tracker;
};

TEST_F(FrameDependenciesTest, ResumesDroppedTemporalLayerOnlyAtSyncFrame) {
  tracker.AcceptFrame(CreateFrame(0, false, true));
  CreateFrame(1);
  const Frame base_frame = CreateFrame(0);
  ASSERT_TRUE(tracker.IsDecodable(base_frame));
  tracker.AcceptFrame(base_frame);
  EXPECT_FALSE(tracker.IsDecodable(CreateFrame(1)));
  EXPECT_TRUE(tracker.IsDecodable(CreateFrame(1, true)));
}

TEST_F(FrameDependenciesTest, NeedsKeyframeAfterLostBaseFrame) {
  tracker.AcceptFrame(CreateFrame(0, false, true));
  CreateFrame(0);
  EXPECT_FALSE(tracker.IsDecodable(CreateFrame(0)));
  EXPECT_TRUE(tracker.IsDecodable(CreateFrame(0, false, true)));
}

TEST_F(FrameDependenciesTest, RejectsDeltaFrameFromAnotherEpoch) {
  tracker.AcceptFrame(CreateFrame(0, false, true));
  Frame frame = CreateFrame(0);
  frame.epoch = Epoch{2};
  EXPECT_FALSE(tracker.IsDecodable(frame));
}

}  // namespace
}  // namespace ronde
