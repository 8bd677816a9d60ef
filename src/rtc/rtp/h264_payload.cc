#include "rtc/rtp/h264_payload.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

constexpr uint8_t kPriorityMask = 0x60;
// In pictures. A sender with periodic IDR pictures needs no other random access points; x264's default is
// 250.
constexpr uint64_t kMaxIdrInterval = 600;
constexpr uint8_t kFragmentStartBit = 0x80;
constexpr uint8_t kFragmentEndBit = 0x40;
constexpr size_t kFragmentHeaderSize = 2;
constexpr size_t kAggregateHeaderSize = 1;
constexpr size_t kUnitLengthSize = 2;

constexpr uint8_t ReplaceUnitType(uint8_t header, H264UnitType type) {
  return (header & ~kH264UnitTypeMask) | static_cast<uint8_t>(type);
}

// RFC 6184, section 5.4. Some senders use these types as keep-alives.
bool IsReservedType(H264UnitType type) { return ToInteger(type) == 0 || ToInteger(type) >= 30; }

// Puts `sets` in the place of the access unit's own parameter sets, after its delimiter.
void ReplaceParameterSets(Bytes& access_unit, Bytes sets) {
  Bytes result;
  NalUnitReader reader(access_unit);
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    const H264UnitType type = GetH264UnitType(unit[0]);
    if (type != H264UnitType::kAccessUnitDelimiter) AppendBytes(result, std::exchange(sets, {}));
    if (type != H264UnitType::kSequenceParameterSet && type != H264UnitType::kPictureParameterSet)
      AppendH264Unit(result, unit);
  }
  access_unit = std::move(result);
}

// Calls `visit` for each unit of a single-unit payload or a STAP-A. Returns false if it is malformed.
template <typename Visitor>
bool VisitUnits(ByteView payload, const Visitor& visit) {
  const H264UnitType type = GetH264UnitType(payload[0]);
  if (type >= H264UnitType::kSlice && type <= H264UnitType::kLastSingleUnit) {
    visit(payload);
    return true;
  }
  if (type != H264UnitType::kAggregate) return IsReservedType(type);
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

// A new decoder withholds its images until it has a recovery point message (H.264, section D.2.8).
// `slice_offset` is that of the picture's first slice, after its start code.
void InsertRecoveryPoint(Bytes& access_unit, std::ptrdiff_t slice_offset) {
  // An SEI unit with a recovery_frame_cnt of zero, and a new start code for the slice.
  access_unit.insert(access_unit.begin() + slice_offset, {0x06, 0x06, 0x01, 0x84, 0x80, 0, 0, 0, 1});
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
  bool is_first_unit = true;
  const auto inspect_unit = [&](ByteView unit) {
    const H264UnitType type = GetH264UnitType(unit[0]);
    // The first bit of a slice header is set if first_mb_in_slice is zero.
    const bool is_first_slice = unit.size() > 1 && (unit[1] & 0x80) != 0;
    descriptor.is_frame_start |= type == H264UnitType::kIdrSlice && is_first_slice && has_parameter_sets_ &&
                                 !do_keyframes_have_parameter_sets_;
    descriptor.is_keyframe |= type == H264UnitType::kIdrSlice;
    const bool precedes_slices =
        type == H264UnitType::kSequenceParameterSet || type == H264UnitType::kAccessUnitDelimiter;
    descriptor.is_frame_start |= precedes_slices;
    const bool is_slice =
        unit.size() > 1 && (type == H264UnitType::kSlice || type == H264UnitType::kIdrSlice);
    descriptor.has_slice |= is_slice;
    if (!std::exchange(is_first_unit, false)) return;
    descriptor.continues_picture = is_slice && !is_first_slice;
    descriptor.starts_picture = precedes_slices || (is_slice && is_first_slice);
  };
  if (GetH264UnitType(payload[0]) == H264UnitType::kFragment) {
    if (payload.size() < kFragmentHeaderSize) return std::nullopt;
    descriptor.continues_picture = (payload[1] & kFragmentStartBit) == 0;
    descriptor.ends_inside_unit = (payload[1] & kFragmentEndBit) == 0;
    if (!descriptor.continues_picture) inspect_unit(payload.subspan(1));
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
  if (!is_fragment) return VisitUnits(payload, [&](ByteView unit) { AppendH264Unit(bitstream, unit); });
  if (!is_continuation) {
    const uint8_t header = ReplaceUnitType(payload[0], GetH264UnitType(payload[1]));
    AppendH264Unit(bitstream, {&header, 1});
  }
  AppendBytes(bitstream, payload.subspan(kFragmentHeaderSize));
  return true;
}

// H.264, section 7.4.3.
bool H264Depacketizer::DetectFrameNumGap(ByteView slice_unit, const H264SequenceParameters& sequence,
                                         const H264PictureParameters& picture) {
  constexpr int kMaxScore = 12;
  constexpr int kGapPenalty = 4;
  const std::optional<int> frame_num = ParseH264FrameNum(slice_unit, sequence);
  const std::optional<int> previous = std::exchange(reference_frame_num_, frame_num);
  if (!frame_num) return false;
  if ((slice_unit[0] & kH264ReferenceMask) == 0) reference_frame_num_ = *frame_num - 1;
  if (HasH264ReferenceReset(slice_unit, sequence, picture)) reference_frame_num_ = 0;
  if (!previous) return false;
  // The second field of a frame repeats its number.
  const bool has_gap = ((*frame_num - *previous) & ((1 << sequence.frame_num_bit_count) - 1)) > 1;
  const int score = frame_num_score_;
  frame_num_score_ = std::clamp(score + (has_gap ? -kGapPenalty : 1), -kMaxScore, kMaxScore);
  return has_gap && score > 0;
}

FrameStatus H264Depacketizer::FinishFrame(Frame& frame) {
  if (is_inside_fragmented_unit_) return FrameStatus::kMalformed;
  std::optional<H264SliceHeader> slice;
  ByteView first_slice_unit;
  bool is_instant_refresh = false;
  bool has_recovery_point = false;
  bool has_sequence_set = false;
  bool is_intra_reference = true;
  NalUnitReader reader(frame.payload);
  for (ByteView unit = reader.ReadUnit(); !unit.empty(); unit = reader.ReadUnit()) {
    const H264UnitType type = GetH264UnitType(unit[0]);
    if (type == H264UnitType::kSequenceParameterSet || type == H264UnitType::kPictureParameterSet) {
      if (!parameter_sets_.AddUnit(unit)) return FrameStatus::kMalformed;
      has_parameter_sets_ = true;
      has_sequence_set |= type == H264UnitType::kSequenceParameterSet;
    } else if (type == H264UnitType::kSupplementalInformation) {
      has_recovery_point |= HasH264RecoveryPoint(unit);
    } else if (type == H264UnitType::kSlice || type == H264UnitType::kIdrSlice) {
      // Whether a slice is valid is the decoder's concern.
      if (!slice) first_slice_unit = unit;
      const H264SliceHeader header = ParseH264SliceHeader(unit).value_or(H264SliceHeader());
      if (!slice) slice = header;
      is_intra_reference &= header.is_intra && (unit[0] & kH264ReferenceMask) != 0;
      is_instant_refresh |= type == H264UnitType::kIdrSlice;
      if (slice->is_bidirectional) frame.profile = StreamProfile::kDecodeOnly;
    }
  }
  if (slice) slice->picture_set_id = parameter_sets_.ResolvePictureSet(slice->picture_set_id);
  const H264SequenceParameters* sequence =
      slice ? parameter_sets_.FindSequence(slice->picture_set_id) : nullptr;
  if (sequence == nullptr) {
    parameter_sets_.DeferAddedSets();
    return slice ? FrameStatus::kMalformed : FrameStatus::kNoPicture;
  }
  if (is_instant_refresh) reference_frame_num_.reset();
  is_reference_missing_ = DetectFrameNumGap(first_slice_unit, *sequence,
                                            parameter_sets_.GetPictureParameters(slice->picture_set_id));
  if (is_instant_refresh) picture_count_since_idr_ = 0;
  const bool has_recent_idr = picture_count_since_idr_ && ++*picture_count_since_idr_ <= kMaxIdrInterval;
  // Later pictures can refer to one before an intra picture, unless there is only one reference frame or the
  // sender marks a random access point by repeating its SPS.
  if (!has_recent_idr && !has_recovery_point && is_intra_reference &&
      (has_sequence_set || !sequence->has_multiple_reference_frames)) {
    InsertRecoveryPoint(frame.payload, first_slice_unit.data() - frame.payload.data());
    has_recovery_point = true;
  }
  frame.is_keyframe = is_instant_refresh || has_recovery_point;
  if (frame.is_keyframe && !is_instant_refresh) frame.refresh = Refresh::kGradual;
  frame.profile = std::max(frame.profile, sequence->profile);
  frame.width = sequence->size.width;
  frame.height = sequence->size.height;
  Bytes missing_sets = parameter_sets_.TakeMissingSets(slice->picture_set_id, frame.is_keyframe);
  if (frame.is_keyframe) do_keyframes_have_parameter_sets_ = missing_sets.empty();
  if (!missing_sets.empty()) ReplaceParameterSets(frame.payload, std::move(missing_sets));
  return FrameStatus::kComplete;
}

}  // namespace ronde
