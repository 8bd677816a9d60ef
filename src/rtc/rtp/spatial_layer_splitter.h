#pragma once

#include <memory>
#include <span>
#include <vector>

#include "media/model/frame_dependencies.h"
#include "rtc/rtp/layer_frame.h"

namespace ronde {

// Turns the pictures of one VP9 or AV1 encoding into one stream per spatial layer. A stream's frames hold
// that layer and the lower layers that it needs, so it is decodable alone, like a simulcast layer.
//
// The stream of a layer that the sender has not started carries the sender's highest layer. So does the last
// stream if the sender has more layers than there are streams.
class SpatialLayerSplitter {
 public:
  explicit SpatialLayerSplitter(int stream_count) : streams_(stream_count) {}

  // Returns each stream's frame, or null if the picture has nothing for that stream. Pictures must be
  // decodable and in order.
  std::vector<std::shared_ptr<Frame>> SplitPicture(const Frame& picture,
                                                   std::span<const LayerFrame> layer_frames);

  // True, once in several pictures, if the sender has stopped the stream's layer. The stream continues with a
  // lower layer at the next keyframe.
  bool NeedsKeyframe(int stream_index) const;

 private:
  struct Stream {
    ReferenceChain reference_chain;
    // Bit mask of the temporal layers above 0 with a frame that later frames may depend on.
    uint8_t referenced_layers = 0;
    int missed_picture_count = 0;
  };

  // Returns null if no layer frame is needed for `spatial_layer`.
  static std::shared_ptr<Frame> ExtractFrame(const Frame& picture, std::span<const LayerFrame> layer_frames,
                                             int spatial_layer, Stream& stream);

  std::vector<Stream> streams_;
  int highest_layer_ = 0;  // Since the keyframe.
};

}  // namespace ronde
