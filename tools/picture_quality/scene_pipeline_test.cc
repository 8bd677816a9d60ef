#include "tools/picture_quality/scene_pipeline.h"

#include <gtest/gtest.h>

#include "media/h264/picture_encoder.h"
#include "tools/loadgen/generated_scenes.h"

namespace ronde::tools {
namespace {

TEST(PictureQualityTest, CompositesKeepTheQualityOfRelease021) {
  if (!h264::PictureEncoder::IsSupported()) GTEST_SKIP() << "the processor has no AVX2";
  // In the order of the scenes.
  const std::vector<PictureQuality> release_qualities = {
      {34.54, 39.50}, {31.89, 38.02}, {35.78, 39.73}, {31.15, 33.59}};
  const std::array camera_clips = {GenerateCameraClip(0), GenerateCameraClip(1)};
  const Clip screen_clip = GenerateScreenClip();
  const std::vector<CompositeScene> scenes = *CreateCompositeScenes(camera_clips, screen_clip, 1s);
  ASSERT_EQ(scenes.size(), release_qualities.size());
  for (size_t index = 0; index < scenes.size(); ++index) {
    SCOPED_TRACE(scenes[index].name);
    const PictureQuality actual = *MeasurePictureQuality(scenes[index], 1s);
    EXPECT_GE(actual.luma_psnr, release_qualities[index].luma_psnr - kMaxPsnrLoss);
    EXPECT_GE(actual.chroma_psnr, release_qualities[index].chroma_psnr - kMaxPsnrLoss);
    EXPECT_LE(actual.bitrate, kSceneFormat.bitrate * 1.15);
  }
}

}  // namespace
}  // namespace ronde::tools
