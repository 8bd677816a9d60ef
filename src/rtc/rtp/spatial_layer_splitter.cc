#include "rtc/rtp/spatial_layer_splitter.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "rtc/rtp/av1_payload.h"
#include "rtc/rtp/vp9_payload.h"

namespace ronde {
namespace {

// An encoder that overshoots its bitrate drops the upper layers of a few pictures, and then continues.
constexpr int kMaxMissedPictures = 6;
constexpr int kKeyframeNeededPictureInterval = 15;

}  // namespace

std::vector<std::shared_ptr<Frame>> SpatialLayerSplitter::SplitPicture(
    const Frame& picture, std::span<const LayerFrame> layer_frames) {
  const int top_layer = std::ranges::max(layer_frames, {}, &LayerFrame::spatial_layer).spatial_layer;
  highest_layer_ = picture.is_keyframe ? top_layer : std::max(highest_layer_, top_layer);
  std::vector<std::shared_ptr<Frame>> frames;
  frames.reserve(streams_.size());
  for (int index = 0; index < std::ssize(streams_); ++index) {
    const int layer = index + 1 == std::ssize(streams_) ? highest_layer_ : std::min(index, highest_layer_);
    Stream& stream = streams_[index];
    const auto& frame = frames.emplace_back(ExtractFrame(picture, layer_frames, layer, stream));
    // A lower layer may have a lower frame rate.
    stream.missed_picture_count = frame || layer < top_layer ? 0 : stream.missed_picture_count + 1;
    // A subscriber that is switching layers must wait for the same keyframe on its target stream.
    if (frame && picture.is_keyframe && streams_.size() > 1)
      frame->incoming_keyframe_layers = ((1 << streams_.size()) - 1) & ~(1 << index);
  }
  return frames;
}

bool SpatialLayerSplitter::NeedsKeyframe(int stream_index) const {
  return streams_[stream_index].missed_picture_count % kKeyframeNeededPictureInterval == kMaxMissedPictures;
}

std::shared_ptr<Frame> SpatialLayerSplitter::ExtractFrame(const Frame& picture,
                                                          std::span<const LayerFrame> layer_frames,
                                                          int spatial_layer, Stream& stream) {
  Bytes payload;
  if (picture.codec == Codec::kAv1) AppendBytes(payload, kAv1TemporalDelimiter);
  boost::container::static_vector<uint32_t, kMaxLayerFrames> sizes;
  const LayerFrame* top = nullptr;
  for (const LayerFrame& layer_frame : layer_frames) {
    if ((layer_frame.dependent_layers >> spatial_layer & 1) == 0) continue;
    AppendBytes(payload, ByteView(picture.payload).subspan(layer_frame.offset, layer_frame.size));
    sizes.push_back(layer_frame.size);
    top = &layer_frame;
  }
  if (top == nullptr) return nullptr;
  if (picture.codec == Codec::kVp9 && sizes.size() > 1)
    AppendVp9SuperframeIndex({sizes.data(), sizes.size()}, payload);

  // Further temporal layers are merged into the last one.
  const uint8_t temporal_layer = std::min<int>(top->temporal_layer, kMaxTemporalLayers - 1);
  auto frame = std::make_shared<Frame>(Frame{.codec = picture.codec,
                                             .position = picture.position,
                                             .is_keyframe = picture.is_keyframe,
                                             .temporal_layer = temporal_layer,
                                             .spatial_layer = top->spatial_layer,
                                             .rotation = picture.rotation,
                                             .width = top->width,
                                             .height = top->height,
                                             .incoming_keyframe_layers = picture.incoming_keyframe_layers,
                                             .payload = std::move(payload)});
  if (picture.is_keyframe) stream.referenced_layers = 0;
  const int layers_up_to_own = (2 << temporal_layer) - 1;
  stream.reference_chain.LinkFrame(*frame,
                                   /*is_layer_sync=*/(stream.referenced_layers & layers_up_to_own) == 0);
  if (frame->temporal_layer > 0) stream.referenced_layers |= 1 << temporal_layer;
  if (top->is_switch_point) stream.referenced_layers &= layers_up_to_own;
  return frame;
}

}  // namespace ronde
