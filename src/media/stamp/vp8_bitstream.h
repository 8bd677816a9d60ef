#pragma once

#include "media/stamp/frame_stamp.h"

namespace ronde {

// RFC 6386, section 9.1. The part in brackets is on keyframes only.
//
//   | frame tag (3) | [ start code (3) | width (2) | height (2) ] | stamp block |
Bytes WriteVp8Frame(const FrameStamp& stamp, size_t target_size);
// A real encoder's frame gets the stamp after its last partition, where a decoder does not read it.
//
//   | frame | stamp block | size of the block (2) |
Bytes AddVp8Stamp(ByteView frame, const FrameStamp& stamp);
std::optional<size_t> FindVp8StampBlock(ByteView payload);

}  // namespace ronde
