#pragma once

#include <functional>
#include <memory>

#include "bitstream/frame_stamp.h"

namespace ronde {

// One input of an encoder.
struct Picture {
  FramePosition position;
  // The encoder sets the fields from `frame_number` on.
  FrameStamp stamp;
};

// Encodes the pictures of one rendition, in the format of its key.
class VideoEncoder {
 public:
  virtual ~VideoEncoder() = default;

  // Takes one picture at a time. The first frame is a keyframe. `on_frame` runs later on the scheduler's
  // thread, unless the encoder is destroyed first.
  virtual void EncodePicture(const Picture& picture, bool force_keyframe,
                             std::function<void(FramePointer)> on_frame) = 0;
};

using VideoEncoderFactory = std::function<std::unique_ptr<VideoEncoder>(const RenditionKey& key)>;

}  // namespace ronde
