#pragma once

#include <vector>

#include "bitstream/synthetic_frame.h"

namespace ronde {

// Annex B with four-byte start codes. The SPS and the PPS are on keyframes, and the prefix NAL unit is in
// streams with temporal layers.
//
//   | [ SPS | PPS ] | SEI: unregistered user data with the stamp block | [ prefix ] | IDR or P slice |
Bytes WriteH264AccessUnit(const FrameStamp& stamp, size_t target_size, const StreamContext& context);
std::optional<size_t> FindH264StampBlock(ByteView payload);

// Splits an Annex B stream with one slice per picture, such as a recording segment, into frame payloads.
std::vector<ByteView> SplitAccessUnits(ByteView stream);

}  // namespace ronde
