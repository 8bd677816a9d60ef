#include "media/video_codec/still_picture.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "media/video_codec/color_conversion.h"
#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

// About OpenH264's limits. It also refuses sizes that exceed them once rounded up to whole macroblocks.
constexpr int kMinDimension = 16;
constexpr int kMaxDimension = 4096;
constexpr int kMaxPixelCount = 4096 * 2304;
// At this rate, libvpx aims at half a bit per pixel for the first frame, which keeps small text legible.
constexpr int kFrameRate = 5;
constexpr int kPixelsPerKbps = 500;
constexpr int kMinKbps = 300;

Rectangle FitToEncoders(int width, int height) {
  const double scale = std::min(
      {1.0, 1.0 * kMaxDimension / std::max(width, height), std::sqrt(1.0 * kMaxPixelCount / width / height)});
  const auto scale_side = [scale](int size) {
    return std::max(kMinDimension, RoundDownToEven(static_cast<int>(size * scale)));
  };
  const auto align_side = [](int size) { return (size + 15) & ~15; };
  const Rectangle area{0, 0, scale_side(width), scale_side(height)};
  if (align_side(area.width) * align_side(area.height) <= kMaxPixelCount) return area;
  return {0, 0, area.width & ~15, area.height & ~15};
}

}  // namespace

void StillPictureEncoder::DecodeFrames(std::span<const FramePointer> frames) {
  for (const FramePointer& frame : frames) {
    if (!last_image_) return;
    if (!decoder_) decoder_ = CreateImageDecoder(frame->codec);
    Result<ImagePointer> image = decoder_->DecodeFrame(frame->payload, &memory_);
    last_frame_ = frame;
    if (!image || *image) last_image_ = std::move(image);
    if (!last_image_) decoder_.reset();
  }
}

Result<Frame> StillPictureEncoder::EncodePicture() const {
  if (!last_image_) return last_image_.GetError();
  if (!*last_image_) return Error{ErrorCode::kDataCorrupted, "the frames show no picture"};
  const ImageView& source = (*last_image_)->GetView();
  if (std::min(source.width, source.height) < kMinDimension) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("width={} and height={} must be at least {}",
                                                          source.width, source.height, kMinDimension)};
  }
  const Rectangle area = FitToEncoders(source.width, source.height);
  const Image image(area.width, area.height);
  ScaleImage(source.Crop({0, 0, RoundDownToEven(source.width), RoundDownToEven(source.height)}),
             image.GetView());
  ConvertToBt601(image.GetView(), (*last_image_)->GetProperties());

  const Frame& last_frame = *last_frame_;
  const Codec codec = last_frame.codec == Codec::kH264 ? Codec::kH264 : Codec::kVp8;
  const VideoFormat format{static_cast<uint16_t>(area.width), static_cast<uint16_t>(area.height), kFrameRate,
                           1,
                           DataRate::FromKbps(std::max(kMinKbps, area.width * area.height / kPixelsPerKbps))};
  const std::unique_ptr<CodecEncoder> encoder =
      codec == Codec::kH264 ? CreateOpenH264Encoder(format) : CreateVp8Encoder(format);
  const Result<ByteView> payload =
      encoder->EncodeImage(image.GetView(), {&area, 1}, {.frame_number = 1, .is_keyframe = true});
  if (!payload) return payload.GetError();
  return Frame{.codec = codec,
               .epoch = last_frame.epoch,
               .participant_id = last_frame.participant_id,
               .position = last_frame.position,
               .is_keyframe = true,
               .rotation = last_frame.rotation,
               .width = format.width,
               .height = format.height,
               .payload = Bytes(payload->begin(), payload->end()),
               .is_replayed = true};
}

}  // namespace ronde
