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
// The SPS and the PPS of the project's own encoders: Constrained Baseline at the lowest level that holds
// `format`, BT.601, one reference picture, and 16 bits each for frame_num and pic_order_cnt_lsb.
void AppendH264ParameterSets(Bytes& output, const VideoFormat& format);
// The bytes that `AddH264Stamp` adds.
size_t ComputeH264StampSize(const FrameStamp& stamp);
// Inserts the stamp's SEI before the first slice of a real encoder's `access_unit`.
Bytes AddH264Stamp(ByteView access_unit, const FrameStamp& stamp);
std::optional<size_t> FindH264StampBlock(ByteView payload);

// Splits an Annex B stream, such as a recording segment, into frame payloads.
std::vector<ByteView> SplitAccessUnits(ByteView stream);

}  // namespace ronde
