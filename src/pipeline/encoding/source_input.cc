#include "pipeline/encoding/source_input.h"

#include "media/stamp/frame_stamp.h"

namespace ronde {
namespace {

// Enlarging by this factor is hard to see, and lets the 240-pixel tiles of a 3 x 3 grid use the 180p layer.
constexpr double kMaxUpscaleFactor = 4.0 / 3;

}  // namespace

StreamTarget SelectInputLayer(const VideoSource& source, int height, int frame_rate) {
  int layer_index = 0;
  for (int index = 0; index < std::ssize(source.layers); ++index) {
    if (!source.layers[index].is_available) continue;
    layer_index = index;
    if (source.GetEffectiveHeight(index) * kMaxUpscaleFactor >= height) break;
  }
  StreamTarget target{source.GetLayerLocation(layer_index), layer_index};
  target.can_be_static = source.id.kind == SourceKind::kScreen;
  const VideoFormat& format = source.layers[layer_index].format;
  for (int layer = format.temporal_layer_count - 2; layer >= 0 && format.GetFrameRate(layer) >= frame_rate;
       --layer) {
    target.max_temporal_layer = layer;
  }
  return target;
}

std::optional<TimeDelta> ReadSourceCaptureTime(const Frame& frame) {
  const Result<FrameStamp> stamp = ReadFrameStamp(frame.codec, frame.payload);
  if (stamp) return stamp->capture_time;
  if (stamp.GetError().code == ErrorCode::kNotFound) return frame.position.capture_time.time_since_epoch();
  return std::nullopt;
}

}  // namespace ronde
