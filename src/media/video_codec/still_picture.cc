#include "media/video_codec/still_picture.h"

#include <fmt/format.h>

#include "media/video_codec/color_conversion.h"
#include "media/video_codec/image_decoder.h"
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

Result<ImagePointer> DecodeLastImage(std::span<const FramePointer> frames) {
  const std::unique_ptr<ImageDecoder> decoder = CreateImageDecoder(frames.front()->codec);
  ImagePointer last_image;
  for (const FramePointer& frame : frames) {
    const Result<ImagePointer> image = decoder->DecodeFrame(frame->payload);
    if (!image) return image.GetError();
    // A hidden frame has no image whose size could be checked.
    if (!*image && decoder->GetFramePixelCount() > 2 * kMaxPixelCount) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("a hidden frame has pixel_count={}", decoder->GetFramePixelCount())};
    }
    if (!*image) continue;
    const ImageView& view = (*image)->GetView();
    if (std::min(view.width, view.height) < kMinDimension ||
        std::max(view.width, view.height) > kMaxDimension || view.width * view.height > kMaxPixelCount) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("width={} and height={} must be {} to {}, with at most {} pixels", view.width,
                               view.height, kMinDimension, kMaxDimension, kMaxPixelCount)};
    }
    last_image = *image;
  }
  if (last_image) return last_image;
  return Error{ErrorCode::kDataCorrupted,
               fmt::format("frame_count={} frames show no picture", frames.size())};
}

}  // namespace

Result<Frame> EncodeStillPicture(std::span<const FramePointer> frames) {
  const Result<ImagePointer> decoded = DecodeLastImage(frames);
  if (!decoded) return decoded.GetError();
  const ImageView& source = (*decoded)->GetView();
  const Rectangle area{0, 0, RoundDownToEven(source.width), RoundDownToEven(source.height)};
  const Image image(area.width, area.height);
  ScaleImage(source.Crop(area), image.GetView());
  ConvertToBt601(image.GetView(), (*decoded)->GetProperties());

  const Frame& last_frame = *frames.back();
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
