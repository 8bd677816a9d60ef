#include "media/h264/picture_encoder.h"
#include "media/stamp/h264_bitstream.h"
#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

class CompositeEncoder : public CodecEncoder {
 public:
  explicit CompositeEncoder(const VideoFormat& format)
      : format_(format),
        encoder_(format.width, format.height, kMaxH264NalUnitSize),
        rate_window_(format.frame_rate,
                     static_cast<int>(format.bitrate.GetBitsPerSecond() / 8 / format.frame_rate)) {}

  Result<ByteView> EncodeImage(const ImageView& image, std::span<const Rectangle> changed_areas,
                               const FrameStamp& stamp) override {
    RONDE_CHECK(image.strides[1] == image.strides[2]);
    access_unit_.clear();
    if (stamp.is_keyframe) AppendH264ParameterSets(access_unit_, format_);
    const int stamp_size = static_cast<int>(ComputeH264StampSize(stamp));
    const int overhead = stamp_size + static_cast<int>(access_unit_.size());
    const h264::FrameBudget budget = rate_window_.GetBudget(stamp.is_keyframe);
    encoder_.EncodePicture(
        {image.planes[0], image.planes[1], image.planes[2], image.strides[0], image.strides[1]},
        changed_areas, stamp.is_keyframe, {budget.target_size - overhead, budget.max_size - overhead},
        access_unit_);
    rate_window_.AddFrame(static_cast<int>(access_unit_.size()) + stamp_size, stamp.is_keyframe);
    return ByteView(access_unit_);
  }

 private:
  const VideoFormat format_;
  h264::PictureEncoder encoder_;
  h264::RateWindow rate_window_;
  Bytes access_unit_;
};

}  // namespace

std::unique_ptr<CodecEncoder> CreateCompositeEncoder(const VideoFormat& format) {
  if (!h264::PictureEncoder::IsSupported() || format.temporal_layer_count > 1 ||
      format.width % h264::kMacroblockSize != 0)
    return nullptr;
  return std::make_unique<CompositeEncoder>(format);
}

}  // namespace ronde
