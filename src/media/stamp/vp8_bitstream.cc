#include "media/stamp/vp8_bitstream.h"

#include <algorithm>

#include "media/stamp/stamp_block.h"

namespace ronde {
namespace {

constexpr size_t kFrameTagSize = 3;
constexpr size_t kKeyframeHeaderSize = 10;
constexpr uint32_t kInterframeBit = 0x01;
constexpr uint32_t kShowFrameBit = 0x10;
constexpr size_t kMaxFirstPartitionSize = (1 << 19) - 1;
constexpr uint32_t kStartCode = 0x9d012a;

}  // namespace

Bytes WriteVp8Frame(const FrameStamp& stamp, size_t target_size) {
  const size_t header_size = stamp.is_keyframe ? kKeyframeHeaderSize : kFrameTagSize;
  const Bytes block = EncodeStampBlock(stamp, std::max(target_size, header_size) - header_size);
  Bytes payload;
  payload.reserve(header_size + block.size());
  payload.resize(header_size);
  const uint32_t first_partition_size = std::min(block.size() / 2, kMaxFirstPartitionSize);
  boost::endian::store_little_u24(
      &payload[0], first_partition_size << 5 | kShowFrameBit | (stamp.is_keyframe ? 0 : kInterframeBit));
  if (stamp.is_keyframe) {
    boost::endian::store_big_u24(&payload[3], kStartCode);
    boost::endian::store_little_u16(&payload[6], stamp.width);
    boost::endian::store_little_u16(&payload[8], stamp.height);
  }
  AppendBytes(payload, block);
  WriteStampChecksum(payload, header_size);
  return payload;
}

Bytes AddVp8Stamp(ByteView frame, const FrameStamp& stamp) {
  const Bytes block = EncodeStampBlock(stamp, 0);
  Bytes payload(frame.begin(), frame.end());
  AppendBytes(payload, block);
  AppendBigEndian<uint16_t>(payload, block.size());
  WriteStampChecksum(payload, frame.size());
  return payload;
}

std::optional<size_t> FindVp8StampBlock(ByteView payload) {
  if (payload.size() < kKeyframeHeaderSize) return std::nullopt;
  const size_t size_offset = payload.size() - sizeof(uint16_t);
  const size_t trailer_offset =
      size_offset - std::min<size_t>(size_offset, LoadBigEndian<uint16_t>(&payload[size_offset]));
  for (const size_t offset : {kFrameTagSize, kKeyframeHeaderSize, trailer_offset}) {
    if (StartsWithStampBlock(payload.subspan(offset))) return offset;
  }
  return std::nullopt;
}

}  // namespace ronde
