#include "media/video_codec/image_encoder.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// The size of a transcode's stamp, which is a fifth of the 90p rung.
constexpr int kTypicalStampSize = 64;
constexpr int kMaxQp = 51;
constexpr int kMinQpStep = 12;
constexpr int kCoarseSeconds = 4;

std::unique_ptr<CodecEncoder> CreateCodecEncoder(Codec codec, const VideoFormat& format, int min_qp) {
  if (codec == Codec::kVp8) return CreateVp8Encoder(ExcludeStampRate(format));
  std::unique_ptr<CodecEncoder> encoder = CreateCompositeEncoder(format);
  return encoder ? std::move(encoder) : CreateOpenH264Encoder(ExcludeStampRate(format), min_qp);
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
  if (std::exchange(coarse_frame_count_, std::max(coarse_frame_count_ - 1, 0)) == 1) {
    min_qp_ = kDefaultMinQp;
    codec_encoder_.reset();
  }
  sequencer_.CompleteStamp(stamp, force_keyframe || !codec_encoder_);
  if (!codec_encoder_) codec_encoder_ = CreateCodecEncoder(codec_, format_, min_qp_);
  const std::array whole_image = {Rectangle{0, 0, image.width, image.height}};
  const Result<ByteView> payload =
      codec_encoder_->EncodeImage(image, changed_areas.value_or(whole_image), stamp);
  // A frame with over half a second's bytes would have to wait about as long, and OpenH264 adapts too slowly
  // to sudden noise.
  if (payload && codec_ == Codec::kH264 && min_qp_ < kMaxQp &&
      DataRate::FromBytes(payload->size(), 500ms) > format_.bitrate) {
    min_qp_ = std::min(min_qp_ + kMinQpStep, kMaxQp);
    coarse_frame_count_ = kCoarseSeconds * format_.frame_rate;
    codec_encoder_.reset();
    return EncodeImage(image, stamp, true);
  }
  if (payload) return sequencer_.CreateFrame(stamp, AddFrameStamp(codec_, *payload, stamp));
  codec_encoder_.reset();
  return payload.GetError();
}

}  // namespace ronde
