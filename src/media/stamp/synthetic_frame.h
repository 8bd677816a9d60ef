#pragma once

#include "media/stamp/frame_stamp.h"

namespace ronde {

// What the H.264 headers of a frame need to know about its stream.
struct StreamContext {
  uint8_t frame_rate = 30;
  uint8_t temporal_layer_count = 1;
  uint32_t frames_since_keyframe = 0;

  // The distance between two frames of temporal layer 0.
  uint32_t GetPatternLength() const { return 1U << (temporal_layer_count - 1); }
};

// Returns a stamped payload of `target_size` bytes, or more if the headers and the stamp need it. H.264 is
// Constrained Baseline and decodes to a grey picture. VP8 has valid frame headers, but no picture data.
// `SyntheticVideoStream` supplies consistent arguments for consecutive frames.
Bytes WriteSyntheticFrame(Codec codec, const FrameStamp& stamp, size_t target_size,
                          const StreamContext& context = {});

}  // namespace ronde
