#include "media/stamp/synthetic_video_stream.h"

namespace ronde {
namespace {

constexpr double kKeyframeSizeFactor = 6;
constexpr double kFrameSizeVariation = 0.3;

double GetMeanFrameSize(DataRate bitrate, double frame_rate) {
  return static_cast<double>(bitrate.GetBitsPerSecond()) / 8 / frame_rate;
}

double GetMeanLayerFrameSize(const VideoFormat& format, int layer) {
  if (layer == 0) return GetMeanFrameSize(format.GetBitrate(0), format.GetFrameRate(0));
  return GetMeanFrameSize(format.GetBitrate(layer) - format.GetBitrate(layer - 1),
                          format.GetFrameRate(layer) - format.GetFrameRate(layer - 1));
}

}  // namespace

SyntheticVideoStream::SyntheticVideoStream(Codec codec, const VideoFormat& format, uint64_t seed)
    : codec_(codec), format_(format), random_engine_(seed), sequencer_(codec, format) {}

Frame SyntheticVideoStream::GenerateFrame(FrameStamp stamp, bool force_keyframe) {
  sequencer_.CompleteStamp(stamp, force_keyframe);
  return sequencer_.CreateFrame(
      stamp, WriteSyntheticFrame(codec_, stamp, GenerateFrameSize(stamp), sequencer_.GetContext()));
}

void SyntheticVideoStream::SetCodec(Codec codec) {
  codec_ = codec;
  sequencer_.SetCodec(codec);
}

size_t SyntheticVideoStream::GenerateFrameSize(const FrameStamp& stamp) {
  if (stamp.is_keyframe) return kKeyframeSizeFactor * GetMeanFrameSize(format_.bitrate, format_.frame_rate);
  const double deviation = 2.0 * random_engine_() / std::minstd_rand::max() - 1;
  return GetMeanLayerFrameSize(format_, stamp.temporal_layer) * (1 + kFrameSizeVariation * deviation);
}

}  // namespace ronde
