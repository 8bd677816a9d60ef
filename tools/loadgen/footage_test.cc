#include "tools/loadgen/footage.h"

#include <gmock/gmock.h>

#include "media/video_codec/image_decoder.h"

namespace ronde::tools {
namespace {

RunPlan CreatePhonePlan() {
  RunPlan plan{.clients = {{.kind = ClientKind::kPhone, .has_camera = true}}};
  plan.workload.duration = 2s;
  plan.workload.cluster.encoder = WorkloadEncoder::kSoftware;
  return plan;
}

TEST(FootageTest, ReplaysDecodableStampedFramesAndRestartsOnRequestAndAtTheEnd) {
  RunPlan plan = CreatePhonePlan();
  ASSERT_TRUE(AddFootage({}, plan));
  const VideoFormat format = GetClientProfile(ClientKind::kPhone).camera_layers.front();
  FootageStream stream(Codec::kVp8, format,
                       plan.footage->GetClip(0, SourceKind::kCamera, Codec::kVp8, format));
  const std::unique_ptr<ImageDecoder> decoder = CreateImageDecoder(Codec::kVp8);
  std::vector<int> keyframe_indexes;
  for (int index = 0; index < 45; ++index) {
    const Frame frame = stream.GenerateFrame({.capture_time = 1ms * index}, index == 10);
    if (frame.is_keyframe) keyframe_indexes.push_back(index);
    EXPECT_EQ(ReadFrameStamp(frame.codec, frame.payload)->capture_time, 1ms * index);
    EXPECT_TRUE(decoder->DecodeFrame(frame.payload));
  }
  EXPECT_THAT(keyframe_indexes, testing::ElementsAre(0, 10, 40));
}

TEST(FootageTest, NamesMissingClip) {
  RunPlan plan = CreatePhonePlan();
  EXPECT_THAT(AddFootage({.camera_clip_paths = {"missing.y4m"}}, plan).GetError().message,
              testing::HasSubstr("missing.y4m"));
}

}  // namespace
}  // namespace ronde::tools
