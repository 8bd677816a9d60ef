#include "rtc/rtp/h264_payload.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr std::array<uint8_t, 4> kStartCode = {0, 0, 0, 1};
constexpr uint8_t kPriorityMask = 0x60;
constexpr uint8_t kFragmentStartBit = 0x80;
constexpr uint8_t kFragmentEndBit = 0x40;
constexpr size_t kFragmentHeaderSize = 2;
constexpr size_t kAggregateHeaderSize = 1;
constexpr size_t kUnitLengthSize = 2;

constexpr uint8_t ReplaceUnitType(uint8_t header, H264UnitType type) {
  return (header & ~kH264UnitTypeMask) | static_cast<uint8_t>(type);
}

void AppendUnit(Bytes& stream, ByteView unit) {
  AppendBytes(stream, kStartCode);
  AppendBytes(stream, unit);
}

// Calls `visit` for each unit of a single-unit payload or a STAP-A. Returns false if it is malformed.
template <typename Visitor>
bool VisitUnits(ByteView payload, const Visitor& visit) {
  const H264UnitType type = GetH264UnitType(payload[0]);
  if (type >= H264UnitType::kSlice && type <= H264UnitType::kLastSingleUnit) {
    visit(payload);
    return true;
  }
  if (type != H264UnitType::kAggregate) return false;
  ByteReader reader(payload.subspan(kAggregateHeaderSize));
  do {
    const ByteView unit = reader.ReadBytes(reader.ReadInteger<uint16_t>());
    if (unit.empty()) return false;
    visit(unit);
  } while (!reader.GetRemaining().empty());
  return true;
}

void FragmentUnit(ByteView unit, size_t offset, size_t max_size, std::vector<PayloadFragment>& fragments) {
  const size_t first_index = fragments.size();
  SplitEvenly(offset + 1, unit.size() - 1, max_size,
              {.prefix_size = kFragmentHeaderSize,
               .prefix = {ReplaceUnitType(unit[0], H264UnitType::kFragment),
                          static_cast<uint8_t>(GetH264UnitType(unit[0]))}},
              fragments);
  fragments[first_index].prefix[1] |= kFragmentStartBit;
  fragments.back().prefix[1] |= kFragmentEndBit;
}

}  // namespace

// The fragment of a STAP-A has a one-byte prefix, and covers its units with the start codes between them. A
// start code is longer than a length field, so the size of that range bounds the size of the payload.
void H264Packetizer::SplitFrame(const Frame& frame, size_t max_size,
                                std::vector<PayloadFragment>& fragments) {
  NalUnitReader reader(frame.payload);
  bool can_aggregate = false;
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    const uint32_t offset = unit.data() - frame.payload.data();
    const size_t range_size = can_aggregate ? offset + unit.size() - fragments.back().offset : 0;
    if (can_aggregate && kAggregateHeaderSize + kUnitLengthSize + range_size <= max_size) {
      PayloadFragment& aggregate = fragments.back();
      aggregate.size = range_size;
      aggregate.prefix_size = kAggregateHeaderSize;
      aggregate.prefix[0] = ReplaceUnitType(
          std::max(aggregate.prefix[0] & kPriorityMask, unit[0] & kPriorityMask), H264UnitType::kAggregate);
      continue;
    }
    can_aggregate = unit.size() <= max_size;
    if (can_aggregate) {
      fragments.push_back(
          {.offset = offset, .size = static_cast<uint16_t>(unit.size()), .prefix = {unit[0]}});
    } else {
      FragmentUnit(unit, offset, max_size, fragments);
    }
  }
}

ByteView H264Packetizer::WritePayload(const Frame& frame, const PayloadFragment& fragment,
                                      Bytes& prefix) const {
  const ByteView range = Packetizer::WritePayload(frame, fragment, prefix);
  if (fragment.prefix_size != kAggregateHeaderSize) return range;
  NalUnitReader reader(range);
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    AppendBigEndian<uint16_t>(prefix, unit.size());
    AppendBytes(prefix, unit);
  }
  return {};
}

void H264SingleUnitPacketizer::SplitFrame(const Frame& frame, size_t max_size,
                                          std::vector<PayloadFragment>& fragments) {
  const size_t initial_count = fragments.size();
  NalUnitReader reader(frame.payload);
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    if (unit.size() > max_size) return fragments.resize(initial_count);
    fragments.push_back({.offset = static_cast<uint32_t>(unit.data() - frame.payload.data()),
                         .size = static_cast<uint16_t>(unit.size())});
  }
}

std::optional<PayloadDescriptor> H264Depacketizer::ParsePayload(ByteView payload) const {
  if (payload.empty()) return std::nullopt;
  PayloadDescriptor descriptor;
  const auto inspect_unit = [&](ByteView unit) {
    const H264UnitType type = GetH264UnitType(unit[0]);
    // The first bit of a slice header is set if first_mb_in_slice is zero.
    const bool is_first_slice = unit.size() > 1 && (unit[1] & 0x80) != 0;
    descriptor.is_frame_start |= type == H264UnitType::kIdrSlice && is_first_slice && picture_size_ &&
                                 !do_keyframes_have_parameter_sets_;
    descriptor.is_keyframe |= type == H264UnitType::kIdrSlice;
    descriptor.is_frame_start |=
        type == H264UnitType::kSequenceParameterSet || type == H264UnitType::kAccessUnitDelimiter;
  };
  if (GetH264UnitType(payload[0]) == H264UnitType::kFragment) {
    if (payload.size() < kFragmentHeaderSize) return std::nullopt;
    if ((payload[1] & kFragmentStartBit) != 0) inspect_unit(payload.subspan(1));
  } else if (!VisitUnits(payload, inspect_unit)) {
    return std::nullopt;
  }
  return descriptor;
}

bool H264Depacketizer::AppendPayload(ByteView payload, const PayloadDescriptor& /*descriptor*/,
                                     Bytes& bitstream) {
  const bool is_fragment = GetH264UnitType(payload[0]) == H264UnitType::kFragment;
  const bool is_continuation = is_fragment && (payload[1] & kFragmentStartBit) == 0;
  if (is_continuation != (is_inside_fragmented_unit_ && !bitstream.empty())) return false;
  is_inside_fragmented_unit_ = is_fragment && (payload[1] & kFragmentEndBit) == 0;
  if (!is_fragment) return VisitUnits(payload, [&](ByteView unit) { AppendUnit(bitstream, unit); });
  if (!is_continuation) {
    const uint8_t header = ReplaceUnitType(payload[0], GetH264UnitType(payload[1]));
    AppendUnit(bitstream, {&header, 1});
  }
  AppendBytes(bitstream, payload.subspan(kFragmentHeaderSize));
  return true;
}

FrameStatus H264Depacketizer::FinishFrame(Frame& frame) {
  if (is_inside_fragmented_unit_) return FrameStatus::kMalformed;
  Bytes sequence_sets;
  Bytes picture_sets;
  Bytes delimiter;
  bool has_picture = false;
  NalUnitReader reader(frame.payload);
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    const H264UnitType type = GetH264UnitType(unit[0]);
    has_picture |= type >= H264UnitType::kSlice && type <= H264UnitType::kIdrSlice;
    frame.is_keyframe |= type == H264UnitType::kIdrSlice;
    if (type == H264UnitType::kPictureParameterSet) AppendUnit(picture_sets, unit);
    if (type == H264UnitType::kSequenceParameterSet) {
      AppendUnit(sequence_sets, unit);
      picture_size_ = ParseH264PictureSize(unit);
    }
    if (type == H264UnitType::kAccessUnitDelimiter && unit.data() == frame.payload.data() + kStartCode.size())
      AppendUnit(delimiter, unit);
  }
  const bool has_parameter_sets = !sequence_sets.empty() && !picture_sets.empty();
  if (!sequence_sets.empty()) sequence_parameter_sets_ = std::move(sequence_sets);
  if (!picture_sets.empty()) picture_parameter_sets_ = std::move(picture_sets);
  if (!has_picture) return FrameStatus::kNoPicture;
  if (!picture_size_ || picture_parameter_sets_.empty()) return FrameStatus::kMalformed;

  if (frame.is_keyframe) do_keyframes_have_parameter_sets_ = has_parameter_sets;
  if (frame.is_keyframe && !has_parameter_sets) {
    for (const Bytes* sets : {&picture_parameter_sets_, &sequence_parameter_sets_})
      frame.payload.insert(frame.payload.begin() + std::ssize(delimiter), sets->begin(), sets->end());
  }
  frame.width = picture_size_->width;
  frame.height = picture_size_->height;
  return FrameStatus::kComplete;
}

}  // namespace ronde
