#pragma once

#include "bitstream/frame_stamp.h"

namespace ronde {

// RFC 6386, section 9.1. The part in brackets is on keyframes only.
//
//   | frame tag (3) | [ start code (3) | width (2) | height (2) ] | stamp block |
Bytes WriteVp8Frame(const FrameStamp& stamp, size_t target_size);
std::optional<size_t> FindVp8StampBlock(ByteView payload);

}  // namespace ronde
