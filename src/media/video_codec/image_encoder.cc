#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

// The size of a transcode's stamp, which is a fifth of the 90p rung.
constexpr int kTypicalStampSize = 64;

}  // namespace

ImageEncoder::ImageEncoder(Codec codec, const VideoFormat& format)
    : codec_(codec), format_(format), sequencer_(codec, format) {
  RONDE_CHECK(codec == Codec::kVp8 || codec == Codec::kH264);
  format_.bitrate -= DataRate::FromBytes(kTypicalStampSize * format.frame_rate, 1s);
}

Result<Frame> ImageEncoder::EncodeImage(const ImageView& image, FrameStamp stamp, bool force_keyframe) {
  RONDE_CHECK(image.width == format_.width && image.height == format_.height);
  sequencer_.CompleteStamp(stamp, force_keyframe || !codec_encoder_);
  if (!codec_encoder_)
    codec_encoder_ = codec_ == Codec::kVp8 ? CreateVp8Encoder(format_) : CreateH264Encoder(format_);
  Result<Bytes> payload = codec_encoder_->EncodeImage(image, stamp);
  if (payload) return sequencer_.CreateFrame(stamp, std::move(*payload));
  codec_encoder_.reset();
  return payload.GetError();
}

}  // namespace ronde
