#include "media/video_codec/still_picture.h"

#include <gmock/gmock.h>
#include <libyuv.h>

#include "media/model/frame_dependencies.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/test_pattern.h"

namespace ronde {
namespace {

Result<Frame> EncodeStillPicture(std::span<const FramePointer> frames) {
  StillPictureEncoder encoder(std::make_shared<DecoderMemory::SharedSize>());
  for (const FramePointer& frame : frames) encoder.DecodeFrames({&frame, 1});
  return encoder.EncodePicture();
}

TEST(StillPictureTest, ScalesAPictureThatExceedsTheEncoders) {
  for (const auto& [width, height] :
       {std::pair<uint16_t, uint16_t>{5120, 2880}, {5120, 1440}, {3840, 2456}}) {
    const Image image(width, height);
    FillImage(image.GetView(), {120});
    ImageEncoder encoder(Codec::kVp8, {width, height, 5, 1, DataRate::FromKbps(4000)});
    const FramePointer source = std::make_shared<Frame>(*encoder.EncodeImage(image.GetView(), {}, false));
    const Result<Frame> frame = EncodeStillPicture({&source, 1});
    ASSERT_TRUE(frame) << width;
    EXPECT_NEAR(1.0 * frame->width / frame->height, 1.0 * width / height, 0.02);
    EXPECT_LE((frame->width + 15) / 16 * ((frame->height + 15) / 16), 4096 * 2304 / 256);
    EXPECT_NEAR((*CreateVp8Decoder()->DecodeFrame(frame->payload))->GetView().GetPixel(999, 999).y, 120, 5);
  }
}

TEST(StillPictureTest, ShowsTheLastPictureToANewDecoder) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    const Image image(1920, 1080);
    const ImageView& source = image.GetView();
    ImageEncoder encoder(codec, {1920, 1080, 5, 1, DataRate::FromKbps(4000)});
    std::vector<FramePointer> frames;
    for (int index = 0; index < 3; ++index) {
      DrawTestPattern(source, index, index);
      frames.push_back(std::make_shared<Frame>(*encoder.EncodeImage(source, {}, false)));
    }
    const Result<Frame> frame = EncodeStillPicture(frames);
    ASSERT_TRUE(frame && IsStillPicture(*frame) && frame->codec == codec);
    const ImagePointer decoded = *CreateImageDecoder(codec)->DecodeFrame(frame->payload);
    EXPECT_GT(libyuv::CalcFramePsnr(decoded->GetView().planes[0], decoded->GetView().strides[0],
                                    source.planes[0], source.strides[0], source.width, source.height),
              35);
  }
}

TEST(StillPictureTest, RefusesUndecodableFramesAndSizesBeyondTheEncoders) {
  const FramePointer corrupt = std::make_shared<Frame>(Frame{.payload = Bytes(99, 0xff)});
  EXPECT_FALSE(EncodeStillPicture({&corrupt, 1}));
  const Image image(8, 8);
  FillImage(image.GetView(), kBlack);
  ImageEncoder encoder(Codec::kVp8, {8, 8, 5, 1, DataRate::FromKbps(100)});
  const FramePointer small = std::make_shared<Frame>(*encoder.EncodeImage(image.GetView(), {}, false));
  EXPECT_THAT(EncodeStillPicture({&small, 1}).GetError().message, testing::HasSubstr("width=8"));
}

TEST(StillPictureTest, EncodersRefuseAFormatThatTheirLibraryRefuses) {
  // It has fewer pixels than 4096 x 2304, and more macroblocks.
  const Image image(3840, 2456);
  FillImage(image.GetView(), kBlack);
  const FrameStamp stamp{.is_keyframe = true};
  const DataRate rate = DataRate::FromKbps(4000);
  EXPECT_THAT(CreateOpenH264Encoder({3840, 2456, 5, 1, rate})
                  ->EncodeImage(image.GetView(), {}, stamp)
                  .GetError()
                  .message,
              testing::HasSubstr("width=3840 height=2456"));
  EXPECT_FALSE(CreateVp8Encoder({20'000, 16, 5, 1, rate})->EncodeImage(image.GetView(), {}, stamp));
}

}  // namespace
}  // namespace ronde
