#pragma once

#include <vector>

#include "media/stamp/synthetic_frame.h"

namespace ronde {

// Packetization mode 0 sends each NAL unit as one RTP packet, so no encoder writes a larger one.
inline constexpr size_t kMaxH264NalUnitSize = 1198;

// Annex B with four-byte start codes. The SPS and the PPS are on keyframes, and the prefix NAL unit is in
// streams with temporal layers.
//
//   | [ SPS | PPS ] | SEI with the stamp block | SEIs with filler | ( [ prefix ] | slice ) ... |
Bytes WriteH264AccessUnit(const FrameStamp& stamp, size_t target_size, const StreamContext& context);
// Inserts the stamp's SEI before the first slice of a real encoder's `access_unit`.
Bytes AddH264Stamp(ByteView access_unit, const FrameStamp& stamp);
std::optional<size_t> FindH264StampBlock(ByteView payload);

// Splits an Annex B stream, such as a recording segment, into frame payloads.
std::vector<ByteView> SplitAccessUnits(ByteView stream);

}  // namespace ronde
