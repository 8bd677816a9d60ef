#include "media/video_codec/picture_budget.h"

#include <gmock/gmock.h>

#include "media/stamp/h264_stream_test_support.h"
#include "media/video_codec/ffmpeg_test_support.h"
#include "media/video_codec/image_decoder.h"

namespace ronde {
namespace {

using testing::HasSubstr;

// Returns the message of the first error in 20 frames.
std::string DecodeStream(InstructionSet instruction_set, const H264TestStream& stream) {
  const std::unique_ptr<ImageDecoder> decoder = CreateH264Decoder(instruction_set);
  for (int frame_num = 0; frame_num < 20; ++frame_num) {
    const auto image =
        decoder->DecodeFrame(frame_num == 0 ? stream.CreateKeyframe() : stream.CreateSkippedFrame(frame_num));
    if (!image) return image.GetError().message;
  }
  return "";
}

TEST(PictureBudgetTest, CountsAPictureUntilItIsReleased) {
  PictureBudget budget;
  std::shared_ptr<const void> reservation = budget.ReservePicture(PictureBudget::kMaxTotalSize, 1);
  ASSERT_TRUE(reservation);
  EXPECT_FALSE(budget.ReservePicture(1, 1));
  reservation.reset();
  budget.StartFrame();
  EXPECT_TRUE(budget.ReservePicture(1, PictureBudget::kMaxFramePixelCount));
  EXPECT_FALSE(budget.ReservePicture(1, 1));
  EXPECT_THAT(budget.GetStatus().GetError().message, HasSubstr("pictures of one frame"));
}

TEST(PictureBudgetTest, OwnH264DecoderKeepsTheReferencesOfTheHighestLevelAndNoMore) {
  if (DetectInstructionSet() == InstructionSet::kBaseline) GTEST_SKIP() << "the processor has no AVX2";
  EXPECT_EQ(DecodeStream(DetectInstructionSet(), {512, 272, 5}), "");
  EXPECT_EQ(DecodeStream(DetectInstructionSet(), {256, 144, 16}), "");
  EXPECT_THAT(DecodeStream(DetectInstructionSet(), {512, 272, 6}), HasSubstr("max_total_size"));
}

TEST(PictureBudgetTest, LibavcodecCountsItsMotionVectorsToo) {
  EXPECT_EQ(DecodeStream(InstructionSet::kBaseline, {512, 272, 3}), "");
  EXPECT_EQ(DecodeStream(InstructionSet::kBaseline, {240, 135, 16}), "");
  EXPECT_THAT(DecodeStream(InstructionSet::kBaseline, {512, 272, 4}), HasSubstr("max_total_size"));
}

TEST(PictureBudgetTest, EachDecoderCountsItsPixelsAndReleasesItsPictures) {
  const std::pair<Codec, std::string> encoders[] = {
      {Codec::kH264, "libx264 -preset ultrafast"},
      {Codec::kVp8, "libvpx -deadline realtime"},
      {Codec::kVp9, "libvpx-vp9 -deadline realtime -lag-in-frames 0"},
      {Codec::kAv1, "libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0"}};
  constexpr int64_t kPixelCount = 1920 * 1080;
  for (const auto& [codec, encoder] : encoders) {
    const Bytes keyframe =
        RunFfmpeg(codec, "-f lavfi -i color=gray:1920x1080 -frames:v 1 -c:v " + encoder).at(0);
    for (const InstructionSet instruction_set : {InstructionSet::kBaseline, DetectInstructionSet()}) {
      const std::unique_ptr<ImageDecoder> decoder = CreateImageDecoder(codec, instruction_set);
      for (int64_t size = 0; size < PictureBudget::kMaxTotalSize; size += kPixelCount) {
        ASSERT_TRUE(decoder->DecodeFrame(keyframe)) << encoder;
        ASSERT_GE(decoder->GetFramePixelCount(), kPixelCount) << encoder;
        ASSERT_LT(decoder->GetFramePixelCount(), 2 * kPixelCount) << encoder;
      }
    }
  }
}

TEST(PictureBudgetTest, RefusesAnAv1FrameOfTooManyPictures) {
  const Bytes keyframe =
      RunFfmpeg(Codec::kAv1,
                "-f lavfi -i color=gray:1920x1080 -frames:v 1 -c:v libaom-av1 -usage realtime -cpu-used 8")
          .at(0);
  Bytes payload;
  for (int count = 0; count < 140; ++count) AppendBytes(payload, keyframe);
  const Result<ImagePointer> image = CreateAv1Decoder()->DecodeFrame(payload);
  ASSERT_FALSE(image);
  EXPECT_THAT(image.GetError().message, HasSubstr("pictures of one frame"));
}

}  // namespace
}  // namespace ronde
