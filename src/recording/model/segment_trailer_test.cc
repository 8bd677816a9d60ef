#include "recording/model/segment_trailer.h"

#include <gtest/gtest.h>

#include "base/serialization.h"

namespace ronde {
namespace {

TEST(SegmentTrailerTest, KeepsTracksAndMarkerOfEarlierAudio) {
  const auto frame = std::make_shared<Frame>();
  frame->is_keyframe = true;
  frame->position.capture_time = CaptureTime(10s);
  const std::vector<FramePointer> frames = {frame};
  for (const bool has_earlier_audio : {false, true}) {
    SegmentAudio audio;
    if (has_earlier_audio) audio.late_tracks.emplace_back().AddSample(CaptureTime(9s), Bytes(20), false);
    Segment segment = EncodeSegment(frames, CaptureTime(12s), audio);
    const Bytes expected_tracks = Serialize(*DecodeTracks(segment.data));
    AppendIdleTrailer(CaptureTime(11s), segment);
    EXPECT_EQ(ReadIdleDuration(segment.data), 0s);
    AppendIdleTrailer(CaptureTime(7s), segment);
    EXPECT_EQ(ReadIdleDuration(segment.data), 5s);
    EXPECT_TRUE(segment.IsIntact());
    EXPECT_EQ(segment.info.MayHaveEarlierAudio(), has_earlier_audio);
    EXPECT_EQ(Serialize(*DecodeTracks(segment.data)), expected_tracks);
  }
}

}  // namespace
}  // namespace ronde
