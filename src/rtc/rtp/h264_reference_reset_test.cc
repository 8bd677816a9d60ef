#include <gtest/gtest.h>

#include "media/stamp/h264_stream_test_support.h"
#include "rtc/rtp/h264_payload.h"

namespace ronde {
namespace {

// Returns whether a reference is missing when frame_num 1 follows frame_num 20 with `marking_codes`.
bool DetectGapAfterMarking(const H264TestStream& stream, const std::vector<int>& marking_codes) {
  H264Depacketizer depacketizer;
  const auto add_frame = [&](Bytes payload) {
    Frame frame{.payload = std::move(payload)};
    EXPECT_EQ(depacketizer.FinishFrame(frame), FrameStatus::kComplete);
    return depacketizer.IsReferenceMissing();
  };
  EXPECT_FALSE(add_frame(stream.CreateKeyframe()));
  for (int frame_num = 1; frame_num < 20; ++frame_num)
    EXPECT_FALSE(add_frame(stream.CreateSkippedFrame(frame_num)));
  EXPECT_FALSE(add_frame(stream.CreateSkippedFrame(20, marking_codes)));
  return add_frame(stream.CreateSkippedFrame(1));
}

TEST(H264ReferenceResetTest, FrameNumRestartsOnlyAfterOperation5) {
  for (const bool has_weights : {false, true}) {
    const H264TestStream stream{.has_weights = has_weights};
    EXPECT_FALSE(DetectGapAfterMarking(stream, {5}));
    EXPECT_FALSE(DetectGapAfterMarking(stream, {4, 0, 3, 0, 0, 5}));
    EXPECT_TRUE(DetectGapAfterMarking(stream, {}));
    EXPECT_TRUE(DetectGapAfterMarking(stream, {1, 5, 2, 5, 3, 5, 5, 4, 5, 6, 5}));
  }
}

}  // namespace
}  // namespace ronde
