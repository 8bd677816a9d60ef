#include "bitstream/synthetic_video_stream.h"

#include <bit>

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
    : codec_(codec),
      format_(format),
      random_engine_(seed),
      context_{.frame_rate = format.frame_rate, .temporal_layer_count = format.temporal_layer_count} {
  RONDE_CHECK(format.frame_rate > 0);
  RONDE_CHECK(format.temporal_layer_count >= 1 && format.temporal_layer_count <= kMaxTemporalLayers);
}

Frame SyntheticVideoStream::GenerateFrame(FrameStamp stamp, bool force_keyframe) {
  stamp.is_keyframe = force_keyframe || last_frame_number_ == 0;
  context_.frames_since_keyframe = stamp.is_keyframe ? 0 : context_.frames_since_keyframe + 1;
  // In a dyadic pattern, the lowest set bit of the index is the distance to the reference.
  const int distance_exponent =
      std::countr_zero(context_.frames_since_keyframe | context_.GetPatternLength());
  const uint32_t reference_distance = 1U << distance_exponent;
  stamp.temporal_layer = format_.temporal_layer_count - 1 - distance_exponent;
  stamp.frame_number = ++last_frame_number_;
  stamp.reference_frame_number = stamp.is_keyframe ? 0 : stamp.frame_number - reference_distance;
  stamp.width = format_.width;
  stamp.height = format_.height;

  Frame frame{.codec = codec_,
              .epoch = stamp.epoch,
              .participant_id = stamp.source.participant_id,
              .position = {.capture_time = CaptureTime(stamp.capture_time)},
              .is_keyframe = stamp.is_keyframe,
              .temporal_layer = stamp.temporal_layer,
              .width = stamp.width,
              .height = stamp.height,
              .payload = WriteSyntheticFrame(codec_, stamp, GenerateFrameSize(stamp), context_)};
  const bool references_base_layer =
      (context_.frames_since_keyframe - reference_distance) % context_.GetPatternLength() == 0;
  reference_chain_.LinkFrame(frame, references_base_layer);
  return frame;
}

size_t SyntheticVideoStream::GenerateFrameSize(const FrameStamp& stamp) {
  if (stamp.is_keyframe) return kKeyframeSizeFactor * GetMeanFrameSize(format_.bitrate, format_.frame_rate);
  const double deviation = 2.0 * random_engine_() / std::minstd_rand::max() - 1;
  return GetMeanLayerFrameSize(format_, stamp.temporal_layer) * (1 + kFrameSizeVariation * deviation);
}

}  // namespace ronde
