#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

// The size of a transcode's stamp, which is a fifth of the 90p rung.
constexpr int kTypicalStampSize = 64;

std::unique_ptr<CodecEncoder> CreateCodecEncoder(Codec codec, const VideoFormat& format) {
  if (codec == Codec::kVp8) return CreateVp8Encoder(ExcludeStampRate(format));
  std::unique_ptr<CodecEncoder> encoder = CreateCompositeEncoder(format);
  return encoder ? std::move(encoder) : CreateOpenH264Encoder(ExcludeStampRate(format));
}

}  // namespace

VideoFormat ExcludeStampRate(VideoFormat format) {
  format.bitrate -= DataRate::FromBytes(kTypicalStampSize * format.frame_rate, 1s);
  return format;
}

ImageEncoder::ImageEncoder(Codec codec, const VideoFormat& format)
    : codec_(codec), format_(format), sequencer_(codec, format) {
  RONDE_CHECK(codec == Codec::kVp8 || codec == Codec::kH264);
}

Result<Frame> ImageEncoder::EncodeImage(const ImageView& image, FrameStamp stamp, bool force_keyframe,
                                        std::optional<std::span<const Rectangle>> changed_areas) {
  RONDE_CHECK(image.width == format_.width && image.height == format_.height);
  sequencer_.CompleteStamp(stamp, force_keyframe || !codec_encoder_);
  if (!codec_encoder_) codec_encoder_ = CreateCodecEncoder(codec_, format_);
  const std::array whole_image = {Rectangle{0, 0, image.width, image.height}};
  const Result<ByteView> payload =
      codec_encoder_->EncodeImage(image, changed_areas.value_or(whole_image), stamp);
  if (payload) return sequencer_.CreateFrame(stamp, AddFrameStamp(codec_, *payload, stamp));
  codec_encoder_.reset();
  return payload.GetError();
}

}  // namespace ronde
