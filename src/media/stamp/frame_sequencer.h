#pragma once

#include "media/model/frame_dependencies.h"
#include "media/stamp/synthetic_frame.h"

namespace ronde {

// Numbers the consecutive frames of one encoder and assigns their temporal layers and references.
//
// The temporal pattern (0, 2, 1, 2 with three layers; 0, 1 with two) restarts at each keyframe, and a frame
// references the latest one of a lower layer, or of layer 0 if it is in layer 0.
class FrameSequencer {
 public:
  FrameSequencer(Codec codec, const VideoFormat& format);

  // Starts the next frame: sets the fields of `stamp` from `frame_number` on. The first is a keyframe.
  void CompleteStamp(FrameStamp& stamp, bool force_keyframe);
  // Of the frame that `CompleteStamp` started.
  const StreamContext& GetContext() const { return context_; }
  // Ends that frame. Its `position` is the stamped capture time in generation zero.
  Frame CreateFrame(const FrameStamp& stamp, Bytes payload);
  void SetCodec(Codec codec) { codec_ = codec; }

 private:
  Codec codec_;
  VideoFormat format_;
  StreamContext context_;
  uint32_t last_frame_number_ = 0;
  ReferenceChain reference_chain_;
};

}  // namespace ronde
