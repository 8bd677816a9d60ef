#include "media/stamp/frame_stamp.h"

#include <fmt/format.h>

#include "media/stamp/h264_bitstream.h"
#include "media/stamp/stamp_block.h"
#include "media/stamp/vp8_bitstream.h"

namespace ronde {

Bytes AddFrameStamp(Codec codec, ByteView payload, const FrameStamp& stamp) {
  return codec == Codec::kH264 ? AddH264Stamp(payload, stamp) : AddVp8Stamp(payload, stamp);
}

Result<FrameStamp> ReadFrameStamp(Codec codec, ByteView payload) {
  const std::optional<size_t> block_offset =
      codec == Codec::kH264 ? FindH264StampBlock(payload) : FindVp8StampBlock(payload);
  if (block_offset) return DecodeStampBlock(payload, *block_offset);
  return Error{ErrorCode::kNotFound, fmt::format("frame of payload_size={} has no stamp", payload.size())};
}

}  // namespace ronde
