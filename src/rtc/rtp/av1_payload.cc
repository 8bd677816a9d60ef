#include "rtc/rtp/av1_payload.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

constexpr uint8_t kContinuesObuBit = 0x80;
constexpr uint8_t kObuContinuesBit = 0x40;
constexpr uint8_t kNewSequenceBit = 0x08;
constexpr size_t kElementSizeFieldSize = 2;

// The OBU header (AV1 specification, section 5.3): | 0 type:4 X S 0 | if X: TID:3 SID:2 RSV:3 | if S: size |
constexpr uint8_t kExtensionBit = 0x04;
constexpr uint8_t kSizeFieldBit = 0x02;

enum class ObuType : uint8_t {
  kSequenceHeader = 1,
  kTemporalDelimiter = 2,
  kFrameHeader = 3,
  kFrame = 6,
  kTileList = 8,
  kPadding = 15
};

struct Obu {
  ObuType GetType() const { return static_cast<ObuType>(header[0] >> 3 & 0x0f); }
  bool IsTransmitted() const {
    return GetType() != ObuType::kTemporalDelimiter && GetType() != ObuType::kTileList &&
           GetType() != ObuType::kPadding;
  }

  ByteView header;  // Without the size field.
  ByteView payload;
};

// An invalid encoding gives a size that no reader can satisfy.
size_t ReadLeb128(ByteReader& reader) {
  size_t value = 0;
  for (int shift = 0; shift < 56; shift += 7) {
    const auto byte = reader.ReadInteger<uint8_t>();
    value |= size_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return SIZE_MAX;
}

void AppendLeb128(Bytes& output, size_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(value | 0x80);
  output.push_back(value);
}

// An OBU without a size field extends to the end of the input.
std::optional<Obu> ReadObu(ByteReader& reader) {
  const uint8_t first_byte = reader.GetRemaining().empty() ? 0 : reader.GetRemaining()[0];
  Obu obu{.header = reader.ReadBytes((first_byte & kExtensionBit) != 0 ? 2 : 1)};
  obu.payload =
      reader.ReadBytes((first_byte & kSizeFieldBit) != 0 ? ReadLeb128(reader) : reader.GetRemaining().size());
  return reader.HasFailed() ? std::nullopt : std::optional(obu);
}

std::optional<uint8_t> GetSpatialLayer(const Obu& obu) {
  return obu.header.size() == 2 ? std::optional<uint8_t>(obu.header[1] >> 3 & 3) : std::nullopt;
}

// Returns the temporal and spatial IDs of the OBU at `offset`, if it has an extension header.
std::optional<uint8_t> ReadLayerId(ByteView payload, size_t offset) {
  if (offset + 1 >= payload.size() || (payload[offset] & kExtensionBit) == 0) return std::nullopt;
  return payload[offset + 1] >> 3;
}

// Returns the offset after the OBU at `offset`. The end of `payload` ends a malformed OBU.
size_t FindObuEnd(ByteView payload, size_t offset) {
  ByteReader reader(payload.subspan(offset));
  ReadObu(reader);
  return payload.size() - reader.GetRemaining().size();
}

}  // namespace

// A fragment's prefix holds the aggregation header and the end offset of its first OBU.
void Av1Packetizer::SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) {
  const ByteView payload = frame.payload;
  size_t offset =
      AsText(payload).starts_with(AsText(kAv1TemporalDelimiter)) ? kAv1TemporalDelimiter.size() : 0;
  size_t obu_end = FindObuEnd(payload, offset);
  std::optional<uint8_t> layer = ReadLayerId(payload, offset);
  for (uint8_t header = frame.is_keyframe ? kNewSequenceBit : 0; offset < payload.size();
       header = kContinuesObuBit) {
    PayloadFragment& fragment =
        fragments.emplace_back(PayloadFragment{.offset = static_cast<uint32_t>(offset)});
    StoreBigEndian<uint32_t>(&fragment.prefix[1], obu_end);
    size_t capacity = max_size - 1 - kElementSizeFieldSize;
    // After an OBU that ended the previous packet, this one starts with an empty element.
    if (offset == obu_end) layer.reset();
    while (obu_end < payload.size() && obu_end - offset + kElementSizeFieldSize < capacity) {
      const std::optional<uint8_t> next_layer = ReadLayerId(payload, obu_end);
      if (layer && next_layer && layer != next_layer) break;
      if (next_layer) layer = next_layer;
      capacity -= obu_end - offset + kElementSizeFieldSize;
      offset = obu_end;
      obu_end = FindObuEnd(payload, offset);
    }
    offset += std::min(capacity, obu_end - offset);
    fragment.size = offset - fragment.offset;
    fragment.prefix[0] = header | (offset < payload.size() ? kObuContinuesBit : 0);
  }
}

ByteView Av1Packetizer::WritePayload(const Frame& frame, const PayloadFragment& fragment,
                                     Bytes& prefix) const {
  prefix.push_back(fragment.prefix[0]);
  const size_t end_offset = fragment.offset + fragment.size;
  size_t offset = fragment.offset;
  for (size_t obu_end = LoadBigEndian<uint32_t>(&fragment.prefix[1]);;
       obu_end = FindObuEnd(frame.payload, offset)) {
    const ByteView element = ByteView(frame.payload).subspan(offset, std::min(obu_end, end_offset) - offset);
    // LEB128 of a fixed length, so that full packets have equal sizes.
    prefix.push_back(element.size() | 0x80);
    prefix.push_back(element.size() >> 7);
    if (obu_end >= end_offset) return element;
    AppendBytes(prefix, element);
    offset = obu_end;
  }
}

std::optional<PayloadDescriptor> Av1Depacketizer::ParsePayload(ByteView payload) const {
  if (payload.size() < 2) return std::nullopt;
  const bool starts_sequence = (payload[0] & kNewSequenceBit) != 0;
  return PayloadDescriptor{.is_frame_start = starts_sequence, .is_keyframe = starts_sequence};
}

void Av1Depacketizer::ReadDependencyDescriptor(ByteView extension) {
  described_layer_ = descriptor_reader_.ReadDescriptor(extension);
  has_invalid_descriptor_ = !described_layer_;
}

bool Av1Depacketizer::AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) {
  const std::optional<LayerFrame> described_layer = std::exchange(described_layer_, std::nullopt);
  if (std::exchange(has_invalid_descriptor_, false)) return false;
  if (bitstream.empty()) {
    AppendBytes(bitstream, kAv1TemporalDelimiter);
    obu_.clear();
    layer_frames_.clear();
    is_inside_obu_ = has_sequence_header_ = is_reference_missing_ = false;
    starts_sequence_ = descriptor.is_keyframe;
  }
  is_reference_missing_ |= described_layer && descriptor_reader_.IsReferenceMissing();
  ByteReader reader(payload);
  const auto header = reader.ReadInteger<uint8_t>();
  if (((header & kContinuesObuBit) != 0) != is_inside_obu_) return false;
  for (int element_number = 1; !reader.GetRemaining().empty(); ++element_number) {
    const bool has_size = element_number != (header >> 4 & 3);
    AppendBytes(obu_, reader.ReadBytes(has_size ? ReadLeb128(reader) : reader.GetRemaining().size()));
    if (reader.HasFailed() || obu_.size() > kMaxFrameSize) return false;
    is_inside_obu_ = reader.GetRemaining().empty() && (header & kObuContinuesBit) != 0;
    if (!is_inside_obu_ && !obu_.empty() && !AppendObu(described_layer, bitstream)) return false;
  }
  return true;
}

bool Av1Depacketizer::AppendObu(const std::optional<LayerFrame>& described_layer, Bytes& bitstream) {
  ByteReader reader(obu_);
  const std::optional<Obu> obu = ReadObu(reader);
  if (!obu || !reader.GetRemaining().empty()) return false;
  if (obu->IsTransmitted()) {
    const uint8_t spatial_layer =
        GetSpatialLayer(*obu).value_or(layer_frames_.empty() ? 0 : layer_frames_.back().spatial_layer);
    const LayerFrame layer = described_layer.value_or(LayerFrame{
        .spatial_layer = spatial_layer, .dependent_layers = static_cast<uint8_t>(0xff << spatial_layer)});
    const size_t offset = bitstream.size();
    if (layer_frames_.empty() || layer_frames_.back().spatial_layer != layer.spatial_layer) {
      if (layer_frames_.size() == kMaxLayerFrames) return false;
      layer_frames_.emplace_back(layer).offset = offset;
    }
    has_sequence_header_ |= obu->GetType() == ObuType::kSequenceHeader;
    if (obu->GetType() == ObuType::kSequenceHeader) order_checker_.ReadSequenceHeader(obu->payload);
    // A descriptor tells whether a missing frame was a reference.
    if (!described_layer && (obu->GetType() == ObuType::kFrame || obu->GetType() == ObuType::kFrameHeader)) {
      const int temporal_id = obu->header.size() == 2 ? obu->header[1] >> 5 : 0;
      is_reference_missing_ |= order_checker_.DetectGap(obu->payload, temporal_id, spatial_layer);
    }
    AppendBytes(bitstream, obu->header);
    bitstream[offset] |= kSizeFieldBit;
    AppendLeb128(bitstream, obu->payload.size());
    AppendBytes(bitstream, obu->payload);
    layer_frames_.back().size += bitstream.size() - offset;
  }
  obu_.clear();
  return true;
}

FrameStatus Av1Depacketizer::FinishFrame(Frame& frame) {
  if (is_inside_obu_) return FrameStatus::kMalformed;
  frame.is_keyframe = starts_sequence_ && has_sequence_header_;
  return layer_frames_.empty() ? FrameStatus::kNoPicture : FrameStatus::kComplete;
}

}  // namespace ronde
