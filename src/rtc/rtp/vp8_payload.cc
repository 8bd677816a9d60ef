#include "rtc/rtp/vp8_payload.h"

#include <algorithm>

#include "media/model/frame_dependencies.h"

namespace ronde {
namespace {

constexpr uint8_t kExtendedBit = 0x80;
constexpr uint8_t kStartBit = 0x10;
constexpr uint8_t kPartitionIndexMask = 0x07;
constexpr uint8_t kPictureIdBit = 0x80;
constexpr uint8_t kBaseLayerIndexBit = 0x40;
constexpr uint8_t kTemporalLayerBit = 0x20;
constexpr uint8_t kKeyIndexBit = 0x10;
constexpr uint8_t kLayerSyncBit = 0x20;

// The frame header (RFC 6386, section 9.1).
constexpr uint8_t kInterframeBit = 0x01;
constexpr size_t kKeyframeHeaderSize = 10;
constexpr uint32_t kKeyframeStartCode = 0x9d012a;
constexpr uint16_t kDimensionMask = 0x3fff;

}  // namespace

void Vp8Packetizer::SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) {
  const int temporal_layer = frame.is_keyframe ? 0 : frame.temporal_layer;
  if (temporal_layer == 0) ++base_layer_index_;
  PayloadFragment prototype{.prefix_size = 6,
                            .prefix = {kExtendedBit, kPictureIdBit | kBaseLayerIndexBit | kTemporalLayerBit}};
  StoreBigEndian<uint16_t>(&prototype.prefix[2], ++picture_id_ | kLongPictureIdBit << 8);
  prototype.prefix[4] = base_layer_index_;
  prototype.prefix[5] = temporal_layer << 6 | (temporal_layer > 0 && IsLayerSync(frame) ? kLayerSyncBit : 0);
  const size_t first_index = fragments.size();
  SplitEvenly(0, frame.payload.size(), max_size, prototype, fragments);
  fragments[first_index].prefix[0] |= kStartBit;
}

std::optional<PayloadDescriptor> Vp8Depacketizer::ParsePayload(ByteView payload) const {
  ByteReader reader(payload);
  PayloadDescriptor descriptor;
  const auto first_byte = reader.ReadInteger<uint8_t>();
  descriptor.is_frame_start = (first_byte & (kStartBit | kPartitionIndexMask)) == kStartBit;
  const uint8_t flags = (first_byte & kExtendedBit) != 0 ? reader.ReadInteger<uint8_t>() : 0;
  if ((flags & kPictureIdBit) != 0)
    std::tie(descriptor.picture_id, descriptor.picture_id_mask) = ReadPictureId(reader);
  if ((flags & kBaseLayerIndexBit) != 0) descriptor.base_layer_index = reader.ReadInteger<uint8_t>();
  if ((flags & (kTemporalLayerBit | kKeyIndexBit)) != 0) {
    const auto layer_byte = reader.ReadInteger<uint8_t>();
    if ((flags & kTemporalLayerBit) != 0) {
      const int temporal_layer = layer_byte >> 6;
      // A fourth layer is merged into the third, which then has no usable sync points from it.
      descriptor.temporal_layer = std::min(temporal_layer, kMaxTemporalLayers - 1);
      descriptor.is_layer_sync = (layer_byte & kLayerSyncBit) != 0 && temporal_layer < kMaxTemporalLayers;
    }
  }
  const ByteView bitstream = reader.GetRemaining();
  if (bitstream.empty()) return std::nullopt;
  descriptor.header_size = payload.size() - bitstream.size();
  descriptor.is_keyframe = descriptor.is_frame_start && (bitstream[0] & kInterframeBit) == 0;
  return descriptor;
}

bool Vp8Depacketizer::AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) {
  if (descriptor.is_frame_start != bitstream.empty()) return false;
  AppendBytes(bitstream, payload.subspan(descriptor.header_size));
  return true;
}

FrameStatus Vp8Depacketizer::FinishFrame(Frame& frame) {
  const Bytes& bitstream = frame.payload;
  frame.is_keyframe = (bitstream[0] & kInterframeBit) == 0;
  if (frame.is_keyframe) {
    if (bitstream.size() < kKeyframeHeaderSize ||
        LoadBigEndian<uint32_t, 3>(&bitstream[3]) != kKeyframeStartCode)
      return FrameStatus::kMalformed;
    width_ = boost::endian::load_little_u16(&bitstream[6]) & kDimensionMask;
    height_ = boost::endian::load_little_u16(&bitstream[8]) & kDimensionMask;
  }
  frame.width = width_;
  frame.height = height_;
  return FrameStatus::kComplete;
}

}  // namespace ronde
