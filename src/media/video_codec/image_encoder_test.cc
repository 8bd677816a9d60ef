#include "media/video_codec/image_encoder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <libyuv.h>

#include <random>
#include <ranges>

#include "media/stamp/h264_bitstream.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/test_pattern.h"

namespace ronde {
namespace {

double ComputeLumaPsnr(const ImageView& first, const ImageView& second) {
  return libyuv::CalcFramePsnr(first.planes[0], first.strides[0], second.planes[0], second.strides[0],
                               first.width, first.height);
}

void AddNoise(const ImageView& image, int amplitude, std::minstd_rand& random_engine) {
  for (uint8_t& luma : std::span(image.planes[0], image.strides[0] * image.height))
    luma += random_engine() % amplitude;
}

struct EncodedClip {
  std::vector<ImagePointer> images;
  std::vector<Frame> frames;
};

EncodedClip EncodeClip(Codec codec, const VideoFormat& format, int frame_count, int noise_amplitude = 1) {
  ImageEncoder encoder(codec, format);
  std::minstd_rand random_engine;
  EncodedClip clip;
  for (int index = 0; index < frame_count; ++index) {
    const ImageView& image =
        clip.images.emplace_back(std::make_shared<Image>(format.width, format.height))->GetView();
    DrawTestPattern(image, index / 15, static_cast<double>(index) / format.frame_rate);
    AddNoise(image, noise_amplitude, random_engine);
    clip.frames.push_back(
        *encoder.EncodeImage(image, {.capture_time = index * 1ms}, index == 22 || index == 23));
  }
  return clip;
}

class ImageEncoderTest : public testing::TestWithParam<std::tuple<Codec, Rung>> {
 protected:
  const Codec codec = std::get<Codec>(GetParam());
  const VideoFormat format = RenditionKey{.rung = std::get<Rung>(GetParam())}.GetFormat();
};

TEST_P(ImageEncoderTest, DecodesEachTemporalSubsetToTheSameImages) {
  const EncodedClip clip = EncodeClip(codec, format, 40);
  std::vector<ImagePointer> expected_images;
  for (int max_layer = format.temporal_layer_count - 1; max_layer >= 0; --max_layer) {
    const std::unique_ptr<ImageDecoder> decoder = CreateImageDecoder(codec);
    DecodabilityTracker decodability;
    for (size_t index = 0; index < clip.frames.size(); ++index) {
      SCOPED_TRACE(fmt::format("max_layer={} index={}", max_layer, index));
      const Frame& frame = clip.frames[index];
      if (frame.temporal_layer > max_layer) continue;
      ASSERT_TRUE(decodability.IsDecodable(frame));
      decodability.AcceptFrame(frame);
      EXPECT_EQ(frame.is_keyframe, index == 0 || index == 22 || index == 23);
      EXPECT_EQ(ReadFrameStamp(codec, frame.payload)->capture_time, index * 1ms);
      const auto image = decoder->DecodeFrame(frame.payload);
      ASSERT_TRUE(image) << image.GetError().message;
      ASSERT_TRUE(*image);
      if (expected_images.size() == index) expected_images.push_back(*image);
      EXPECT_GT(ComputeLumaPsnr((*image)->GetView(), clip.images[index]->GetView()), 25);
      EXPECT_EQ(ComputeLumaPsnr((*image)->GetView(), expected_images[index]->GetView()), libyuv::kMaxPsnr);
    }
  }
}

TEST_P(ImageEncoderTest, KeepsEachTemporalSubsetNearItsBitrate) {
  constexpr int kDurationSeconds = 4;
  const EncodedClip clip = EncodeClip(codec, format, kDurationSeconds * format.frame_rate, 12);
  for (int max_layer = 0; max_layer < format.temporal_layer_count; ++max_layer) {
    int64_t byte_count = 0;
    for (const Frame& frame : clip.frames)
      byte_count += frame.temporal_layer <= max_layer ? frame.payload.size() : 0;
    EXPECT_LT(DataRate::FromBytes(byte_count, kDurationSeconds * 1s).GetKbps(),
              1.15 * format.GetBitrate(max_layer).GetKbps())
        << "max_layer=" << max_layer;
  }
}

// `OutputRateLimiter` can hold any such frame back until it fits.
TEST_P(ImageEncoderTest, KeepsEachFrameOfNoiseWithinOneSecondOfItsRate) {
  for (const Frame& frame : EncodeClip(codec, format, 24, 256).frames)
    EXPECT_LE(DataRate::FromBytes(frame.payload.size(), 1s).GetKbps(), 1.19 * format.bitrate.GetKbps());
}

INSTANTIATE_TEST_SUITE_P(Ladder, ImageEncoderTest,
                         testing::Combine(testing::Values(Codec::kVp8, Codec::kH264),
                                          testing::Values(Rung::k90p, Rung::k180p, Rung::k360p)));

TEST(H264EncoderTest, KeepsEachNalUnitOfNoiseWithinOnePacket) {
  const EncodedClip clip = EncodeClip(Codec::kH264, kMainComposite.GetFormat(), 6, 256);
  Bytes stream;
  for (const Frame& frame : clip.frames) AppendBytes(stream, frame.payload);
  for (const auto unit : std::views::split(AsText(stream), std::string_view("\0\0\0\1", 4))) {
    EXPECT_LE(unit.size(), kMaxH264NalUnitSize);
  }
  EXPECT_GT(clip.frames[0].payload.size(), 10 * kMaxH264NalUnitSize);
  EXPECT_TRUE(
      std::ranges::equal(SplitAccessUnits(stream), clip.frames, std::ranges::equal, {}, &Frame::payload));
}

}  // namespace
}  // namespace ronde
