#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

// The size of a transcode's stamp, which is a fifth of the 90p rung.
constexpr int kTypicalStampSize = 64;

}  // namespace

VideoFormat ExcludeStampRate(VideoFormat format) {
  format.bitrate -= DataRate::FromBytes(kTypicalStampSize * format.frame_rate, 1s);
  return format;
}

ImageEncoder::ImageEncoder(Codec codec, const VideoFormat& format)
    : codec_(codec), format_(ExcludeStampRate(format)), sequencer_(codec, format) {
  RONDE_CHECK(codec == Codec::kVp8 || codec == Codec::kH264);
}

Result<Frame> ImageEncoder::EncodeImage(const ImageView& image, FrameStamp stamp, bool force_keyframe) {
  RONDE_CHECK(image.width == format_.width && image.height == format_.height);
  sequencer_.CompleteStamp(stamp, force_keyframe || !codec_encoder_);
  if (!codec_encoder_)
    codec_encoder_ = codec_ == Codec::kVp8 ? CreateVp8Encoder(format_) : CreateOpenH264Encoder(format_);
  const Result<ByteView> payload = codec_encoder_->EncodeImage(image, stamp);
  if (payload) return sequencer_.CreateFrame(stamp, AddFrameStamp(codec_, *payload, stamp));
  codec_encoder_.reset();
  return payload.GetError();
}

}  // namespace ronde
