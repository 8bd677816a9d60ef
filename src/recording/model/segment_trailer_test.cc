#include "recording/model/segment_trailer.h"

#include <gtest/gtest.h>

#include "base/serialization.h"

namespace ronde {
namespace {

TEST(SegmentTrailerTest, KeepsTracks) {
  const auto frame = std::make_shared<Frame>();
  frame->is_keyframe = true;
  frame->position.capture_time = CaptureTime(10s);
  const std::vector<FramePointer> frames = {frame};
  Segment segment = EncodeSegment(frames, CaptureTime(12s));
  const Bytes expected_tracks = Serialize(*DecodeTracks(segment.data));
  AppendIdleTrailer(CaptureTime(11s), segment);
  EXPECT_EQ(ReadIdleDuration(segment.data), 0s);
  AppendIdleTrailer(CaptureTime(7s), segment);
  EXPECT_EQ(ReadIdleDuration(segment.data), 5s);
  EXPECT_TRUE(segment.IsIntact());
  EXPECT_EQ(Serialize(*DecodeTracks(segment.data)), expected_tracks);
}

}  // namespace
}  // namespace ronde
