#include "rtc/rtp/vp9_payload.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "rtc/rtp/bit_reader.h"

namespace ronde {
namespace {

constexpr uint8_t kPictureIdBit = 0x80;
constexpr uint8_t kInterPictureBit = 0x40;
constexpr uint8_t kLayerIndicesBit = 0x20;
constexpr uint8_t kFlexibleModeBit = 0x10;
constexpr uint8_t kStartBit = 0x08;
constexpr uint8_t kEndBit = 0x04;
constexpr uint8_t kStructureBit = 0x02;
constexpr uint8_t kUnusedByUpperLayersBit = 0x01;
constexpr uint8_t kSwitchPointBit = 0x10;
constexpr int kMaxReferences = 3;
constexpr int64_t kMaxPictureDistance = 127;

constexpr uint8_t kSuperframeMarker = 0xc0;
constexpr uint8_t kSuperframeMarkerMask = 0xe0;
constexpr uint32_t kKeyframeSyncCode = 0x498342;

struct Vp9Descriptor {
  bool HasFlag(uint8_t bit) const { return (flags & bit) != 0; }

  uint8_t flags = 0;
  uint16_t picture_id = 0;
  uint16_t picture_id_mask = 0;
  uint8_t spatial_layer = 0;
  uint8_t temporal_layer = 0;
  bool is_switch_point = false;
  bool depends_on_lower_layer = false;
  boost::container::static_vector<uint8_t, kMaxReferences> picture_distances;
  ByteView layer_sizes;  // A 16-bit width and height per spatial layer.
  ByteView bitstream;
};

// | N_S:3 Y G RSV:3 | if Y: (width:16 height:16) x (N_S + 1) | if G: N_G:8 (TID:3 U R:2 RSV:2 P_DIFF:8 x R) x
// N_G |
ByteView ReadScalabilityStructure(ByteReader& reader) {
  const auto header = reader.ReadInteger<uint8_t>();
  const ByteView layer_sizes = reader.ReadBytes((header & 0x10) != 0 ? 4 * ((header >> 5) + 1) : 0);
  for (int count = (header & 0x08) != 0 ? reader.ReadInteger<uint8_t>() : 0; count > 0; --count)
    reader.ReadBytes(reader.ReadInteger<uint8_t>() >> 2 & 3);
  return layer_sizes;
}

std::optional<Vp9Descriptor> ParseDescriptor(ByteView payload) {
  ByteReader reader(payload);
  Vp9Descriptor descriptor{.flags = reader.ReadInteger<uint8_t>()};
  if (descriptor.HasFlag(kPictureIdBit))
    std::tie(descriptor.picture_id, descriptor.picture_id_mask) = ReadPictureId(reader);
  if (descriptor.HasFlag(kLayerIndicesBit)) {
    const auto indices = reader.ReadInteger<uint8_t>();
    descriptor.temporal_layer = indices >> 5;
    descriptor.is_switch_point = (indices & kSwitchPointBit) != 0;
    descriptor.spatial_layer = indices >> 1 & 7;
    descriptor.depends_on_lower_layer = (indices & 1) != 0 && descriptor.spatial_layer > 0;
    if (!descriptor.HasFlag(kFlexibleModeBit)) reader.ReadBytes(1);
  }
  if (descriptor.HasFlag(kFlexibleModeBit) && descriptor.HasFlag(kInterPictureBit)) {
    for (bool has_next = true; has_next;) {
      if (descriptor.picture_distances.size() == kMaxReferences) return std::nullopt;
      const auto reference = reader.ReadInteger<uint8_t>();
      descriptor.picture_distances.push_back(reference >> 1);
      has_next = (reference & 1) != 0;
    }
  }
  if (descriptor.HasFlag(kStructureBit)) descriptor.layer_sizes = ReadScalabilityStructure(reader);
  descriptor.bitstream = reader.GetRemaining();
  if (descriptor.bitstream.empty()) return std::nullopt;
  return descriptor;
}

// Reads the uncompressed header of profile 0 (VP9 specification, section 6.2). Some senders never set the P
// bit, so only this header identifies a keyframe.
std::optional<PictureSize> ParseKeyframeSize(ByteView bitstream) {
  // frame_marker = 2, profile = 0, show_existing_frame = 0, frame_type = 0.
  constexpr uint32_t kKeyframeBits = 0b100000;
  BitReader reader(bitstream);
  if (reader.ReadBits(6) != kKeyframeBits) return std::nullopt;
  reader.SkipBits(2);
  if (reader.ReadBits(24) != kKeyframeSyncCode) return std::nullopt;
  reader.SkipBits(4);  // color_space and color_range.
  const PictureSize size{static_cast<uint16_t>(reader.ReadBits(16) + 1),
                         static_cast<uint16_t>(reader.ReadBits(16) + 1)};
  return reader.HasFailed() ? std::nullopt : std::optional(size);
}

using FrameSizes = boost::container::static_vector<uint32_t, kMaxLayerFrames>;

// Returns the sizes of the spatial layers, or the size of the whole payload if it is not a superframe of
// them.
FrameSizes ReadLayerSizes(const Frame& frame) {
  const Bytes& payload = frame.payload;
  FrameSizes whole_payload = {static_cast<uint32_t>(payload.size())};
  const uint8_t marker = payload.back();
  const size_t frame_count = (marker & 7) + 1;
  const size_t field_size = (marker >> 3 & 3) + 1;
  const size_t index_size = 2 + frame_count * field_size;
  if ((marker & kSuperframeMarkerMask) != kSuperframeMarker || frame_count > frame.spatial_layer + 1U ||
      index_size > payload.size() || payload[payload.size() - index_size] != marker) {
    return whole_payload;
  }
  FrameSizes sizes(frame_count, 0);
  const uint8_t* field = &payload[payload.size() - index_size + 1];
  uint64_t total_size = index_size;
  for (uint32_t& size : sizes) {
    for (size_t index = 0; index < field_size; ++index) size |= uint32_t{*field++} << 8 * index;
    if (size == 0) return whole_payload;
    total_size += size;
  }
  return total_size == payload.size() ? sizes : whole_payload;
}

}  // namespace

void AppendVp9SuperframeIndex(std::span<const uint32_t> frame_sizes, Bytes& payload) {
  constexpr int kFieldSize = 3;
  static_assert(kMaxFrameSize < 1 << 8 * kFieldSize);
  const uint8_t marker = kSuperframeMarker | (kFieldSize - 1) << 3 | (frame_sizes.size() - 1);
  payload.push_back(marker);
  for (const uint32_t size : frame_sizes) {
    for (int index = 0; index < kFieldSize; ++index) payload.push_back(size >> 8 * index);
  }
  payload.push_back(marker);
}

void Vp9Packetizer::SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) {
  if (frame.spatial_layer >= kMaxLayerFrames || frame.temporal_layer >= kMaxTemporalLayers) return;
  ++picture_number_;
  if (frame.is_keyframe) newest_picture_numbers_ = {};
  const FrameSizes sizes = ReadLayerSizes(frame);
  int spatial_layer = frame.spatial_layer + 1 - static_cast<int>(sizes.size());
  size_t offset = 0;
  for (const uint32_t size : sizes) {
    const size_t first_index = fragments.size();
    SplitEvenly(offset, size, max_size, CreateDescriptor(frame, spatial_layer++, offset > 0), fragments);
    fragments[first_index].prefix[0] |= kStartBit;
    fragments.back().prefix[0] |= kEndBit;
    offset += size;
  }
}

PayloadFragment Vp9Packetizer::CreateDescriptor(const Frame& frame, int spatial_layer, bool has_lower_layer) {
  PayloadFragment fragment{.prefix_size = 4, .prefix = {kPictureIdBit | kLayerIndicesBit | kFlexibleModeBit}};
  if (spatial_layer == frame.spatial_layer) fragment.prefix[0] |= kUnusedByUpperLayersBit;
  StoreBigEndian<uint16_t>(&fragment.prefix[1], picture_number_ | kLongPictureIdBit << 8);
  fragment.prefix[3] = frame.temporal_layer << 5 | spatial_layer << 1 | has_lower_layer;

  auto& newest_numbers = newest_picture_numbers_[spatial_layer];
  for (int layer = 0; layer < kMaxTemporalLayers; ++layer) {
    const int64_t distance = picture_number_ - newest_numbers[layer];
    if (frame.references[layer] != 0 && newest_numbers[layer] != 0 && distance <= kMaxPictureDistance)
      fragment.prefix[fragment.prefix_size++] = distance << 1 | 1;
  }
  // A receiver takes a frame without any reference for a keyframe.
  if (fragment.prefix_size == 4 && !frame.is_keyframe && !has_lower_layer)
    fragment.prefix[fragment.prefix_size++] = 1 << 1;
  if (fragment.prefix_size > 4) {
    fragment.prefix[0] |= kInterPictureBit;
    fragment.prefix[fragment.prefix_size - 1] &= ~1;
  }
  newest_numbers[frame.temporal_layer] = picture_number_;
  return fragment;
}

std::optional<PayloadDescriptor> Vp9Depacketizer::ParsePayload(ByteView payload) const {
  const std::optional<Vp9Descriptor> descriptor = ParseDescriptor(payload);
  if (!descriptor) return std::nullopt;
  const bool is_picture_start = descriptor->HasFlag(kStartBit) && descriptor->spatial_layer == 0;
  return PayloadDescriptor{.is_frame_start = is_picture_start,
                           .is_keyframe = is_picture_start && ParseKeyframeSize(descriptor->bitstream),
                           .picture_id = descriptor->picture_id,
                           .picture_id_mask = descriptor->picture_id_mask};
}

bool Vp9Depacketizer::AppendPayload(ByteView payload, const PayloadDescriptor& /*descriptor*/,
                                    Bytes& bitstream) {
  const Vp9Descriptor descriptor = *ParseDescriptor(payload);
  uint8_t& picture_layers = picture_layers_[descriptor.picture_id % picture_layers_.size()];
  if (bitstream.empty()) {
    layer_frames_.clear();
    is_inside_layer_frame_ = is_reference_missing_ = false;
    picture_layers = 0;
  }
  if (descriptor.HasFlag(kStartBit) == is_inside_layer_frame_) return false;
  for (size_t index = 0; 4 * index < descriptor.layer_sizes.size(); ++index) {
    layer_sizes_[index] = {LoadBigEndian<uint16_t>(&descriptor.layer_sizes[4 * index]),
                           LoadBigEndian<uint16_t>(&descriptor.layer_sizes[4 * index + 2])};
  }
  if (descriptor.HasFlag(kStartBit)) {
    if (layer_frames_.size() == kMaxLayerFrames) return false;
    const uint8_t layer = descriptor.spatial_layer;
    if (const auto size = ParseKeyframeSize(descriptor.bitstream)) layer_sizes_[layer] = *size;
    const int layer_bit = 1 << layer;
    is_reference_missing_ |= descriptor.depends_on_lower_layer && layer_frames_.empty();
    for (const uint8_t distance : descriptor.picture_distances) {
      const size_t index = static_cast<size_t>(descriptor.picture_id - distance) % picture_layers_.size();
      is_reference_missing_ |= descriptor.picture_id_mask != 0 && (picture_layers_[index] & layer_bit) == 0;
    }
    // In non-flexible mode all layers have the same pictures, except that an encoder may drop the upper ones.
    if (!descriptor.HasFlag(kFlexibleModeBit)) {
      is_reference_missing_ |= descriptor.HasFlag(kInterPictureBit) && (skipped_layers_ & layer_bit) != 0;
      skipped_layers_ = (skipped_layers_ & ~layer_bit) | ((layer_bit - 1) & ~picture_layers);
    }
    picture_layers |= layer_bit;
    const int dependent_layers = (descriptor.HasFlag(kUnusedByUpperLayersBit) ? 1 : 0xff) << layer;
    layer_frames_.push_back({.offset = static_cast<uint32_t>(bitstream.size()),
                             .spatial_layer = layer,
                             .temporal_layer = descriptor.temporal_layer,
                             .dependent_layers = static_cast<uint8_t>(dependent_layers),
                             .is_switch_point = descriptor.is_switch_point,
                             .width = layer_sizes_[layer].width,
                             .height = layer_sizes_[layer].height});
  }
  is_inside_layer_frame_ = !descriptor.HasFlag(kEndBit);
  layer_frames_.back().size += descriptor.bitstream.size();
  AppendBytes(bitstream, descriptor.bitstream);
  return true;
}

FrameStatus Vp9Depacketizer::FinishFrame(Frame& frame) {
  if (is_inside_layer_frame_) return FrameStatus::kMalformed;
  frame.is_keyframe = ParseKeyframeSize(frame.payload).has_value();
  if (frame.is_keyframe) skipped_layers_ = 0;
  return FrameStatus::kComplete;
}

}  // namespace ronde
