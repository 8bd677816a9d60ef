#include "bitstream/frame_stamp.h"

#include <fmt/format.h>

#include "bitstream/h264_bitstream.h"
#include "bitstream/stamp_block.h"
#include "bitstream/vp8_bitstream.h"

namespace ronde {

Result<FrameStamp> ReadFrameStamp(Codec codec, ByteView payload) {
  const std::optional<size_t> block_offset =
      codec == Codec::kH264 ? FindH264StampBlock(payload) : FindVp8StampBlock(payload);
  if (block_offset) return DecodeStampBlock(payload, *block_offset);
  return Error{ErrorCode::kNotFound, fmt::format("frame of payload_size={} has no stamp", payload.size())};
}

}  // namespace ronde
