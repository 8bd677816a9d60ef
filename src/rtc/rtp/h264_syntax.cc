#include "rtc/rtp/h264_syntax.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace ronde {
namespace {

// Profiles whose sequence parameter set has a chroma format (H.264, section 7.3.2.1.1).
constexpr std::array<uint8_t, 13> kHighProfiles = {44,  83,  86,  100, 110, 118, 122,
                                                   128, 134, 135, 138, 139, 244};
constexpr int64_t kMacroblockSize = 16;
constexpr int kBaselineProfile = 66;
// constraint_set0_flag: the stream also obeys the Baseline profile.
constexpr int kBaselineConstraint = 0x8000;
constexpr int kMaxSequenceSetId = 31;
constexpr int kMaxPictureSetId = 255;
constexpr int64_t kMaxFrameNumBitCount = 16;
// Above a header with 64 weighted references. It bounds the time of parsing an encrypted slice.
constexpr size_t kMaxSliceHeaderSize = 2048;

// Reads the bits of a NAL unit, skipping emulation prevention bytes. A failure is sticky and reads zeros.
class RbspReader {
 public:
  explicit RbspReader(ByteView unit) : bytes_(unit) {}

  bool ReadFlag() {
    if (bit_count_ == 0) {
      current_byte_ = bytes_.ReadInteger<uint8_t>();
      if (zero_count_ >= 2 && current_byte_ == 3) {
        current_byte_ = bytes_.ReadInteger<uint8_t>();
        zero_count_ = 0;
      }
      zero_count_ = current_byte_ == 0 ? zero_count_ + 1 : 0;
      bit_count_ = 8;
    }
    return (current_byte_ >> --bit_count_ & 1) != 0;
  }

  int64_t ReadBits(int count) {
    int64_t value = 0;
    while (count-- > 0) value = value << 1 | ReadFlag();
    return value;
  }

  int64_t ReadUnsignedGolomb() {
    int zero_count = 0;
    while (!HasFailed() && !ReadFlag()) has_overflowed_ = ++zero_count > 31;
    return HasFailed() ? 0 : (int64_t{1} << zero_count) - 1 + ReadBits(zero_count);
  }

  int64_t ReadSignedGolomb() {
    const int64_t code = ReadUnsignedGolomb();
    return code % 2 == 1 ? (code + 1) / 2 : -code / 2;
  }

  void SkipGolombCodes(int64_t count) {
    while (count-- > 0 && !HasFailed()) ReadUnsignedGolomb();
  }

  bool HasFailed() const { return has_overflowed_ || bytes_.HasFailed(); }

 private:
  ByteReader bytes_;
  uint8_t current_byte_ = 0;
  int bit_count_ = 0;
  int zero_count_ = 0;
  bool has_overflowed_ = false;
};

void SkipScalingList(RbspReader& reader, int size) {
  int64_t scale = 8;
  for (int index = 0; index < size && scale != 0; ++index) scale = (scale + reader.ReadSignedGolomb()) & 0xff;
}

// Returns chroma_format_idc, and reads past the other fields of the high profiles.
int64_t ReadChromaFormat(RbspReader& reader, bool& has_8_bits, H264SequenceParameters& parameters) {
  const int64_t chroma_format = reader.ReadUnsignedGolomb();
  parameters.has_separate_planes = chroma_format == 3 && reader.ReadFlag();
  parameters.has_chroma = chroma_format != 0 && !parameters.has_separate_planes;
  for (int component = 0; component < 2; ++component) has_8_bits &= reader.ReadUnsignedGolomb() == 0;
  reader.ReadFlag();  // qpprime_y_zero_transform_bypass_flag
  if (reader.ReadFlag()) {
    for (int index = 0; index < (chroma_format == 3 ? 12 : 8); ++index) {
      if (reader.ReadFlag()) SkipScalingList(reader, index < 6 ? 16 : 64);
    }
  }
  return chroma_format;
}

void ReadPictureOrderFields(RbspReader& reader, H264SequenceParameters& parameters) {
  const int64_t order_type = reader.ReadUnsignedGolomb();
  if (order_type == 0)
    parameters.order_bit_count =
        static_cast<int>(std::min(reader.ReadUnsignedGolomb() + 4, kMaxFrameNumBitCount));
  if (order_type == 1) {
    parameters.has_order_deltas = !reader.ReadFlag();
    reader.SkipGolombCodes(2);
    reader.SkipGolombCodes(reader.ReadUnsignedGolomb());
  }
}

// Section 7.3.2.2.
void SkipSliceGroups(RbspReader& reader) {
  const int64_t max_group_id = reader.ReadUnsignedGolomb();
  if (max_group_id == 0) return;
  const int64_t map_type = reader.ReadUnsignedGolomb();
  if (map_type == 0) reader.SkipGolombCodes(max_group_id + 1);
  if (map_type == 2) reader.SkipGolombCodes(2 * max_group_id);
  if (map_type >= 3 && map_type <= 5) {
    reader.ReadFlag();
    reader.SkipGolombCodes(1);
  }
  if (map_type != 6) return;
  const auto id_bit_count = static_cast<int>(std::bit_width(static_cast<uint64_t>(max_group_id)));
  for (int64_t count = reader.ReadUnsignedGolomb() + 1; count > 0 && !reader.HasFailed(); --count)
    reader.ReadBits(id_bit_count);
}

// From direct_spatial_mv_pred_flag to the end of pred_weight_table (sections 7.3.3 to 7.3.3.2).
void SkipReferenceLists(RbspReader& reader, int list_count, const H264SequenceParameters& sequence,
                        const H264PictureParameters& picture) {
  constexpr int kEndOfModifications = 3;
  if (list_count == 2) reader.ReadFlag();
  std::array<int64_t, 2> reference_counts = picture.reference_counts;
  if (reader.ReadFlag()) {
    for (int list = 0; list < list_count; ++list) reference_counts[list] = reader.ReadUnsignedGolomb() + 1;
  }
  for (int list = 0; list < list_count; ++list) {
    if (!reader.ReadFlag()) continue;
    while (!reader.HasFailed() && reader.ReadUnsignedGolomb() < kEndOfModifications)
      reader.SkipGolombCodes(1);
  }
  if (!picture.has_weight_tables[list_count - 1]) return;
  reader.SkipGolombCodes(sequence.has_chroma ? 2 : 1);
  for (int64_t count = reference_counts[0] + (list_count == 2 ? reference_counts[1] : 0);
       count > 0 && !reader.HasFailed(); --count) {
    if (reader.ReadFlag()) reader.SkipGolombCodes(2);
    if (sequence.has_chroma && reader.ReadFlag()) reader.SkipGolombCodes(4);
  }
}

// Returns the offset of the last byte of the first start code, or the size of `stream`.
size_t FindStartCodeEnd(ByteView stream) {
  for (size_t offset = 2; offset < stream.size(); offset += 3) {
    const void* match = std::memchr(&stream[offset], 1, stream.size() - offset);
    if (match == nullptr) break;
    offset = static_cast<const uint8_t*>(match) - stream.data();
    if (stream[offset - 1] == 0 && stream[offset - 2] == 0) return offset;
  }
  return stream.size();
}

}  // namespace

ByteView NalUnitReader::ReadUnit() {
  while (!remaining_.empty()) {
    size_t size = FindStartCodeEnd(remaining_);
    const ByteView stream = remaining_;
    remaining_ = stream.subspan(std::min(size + 1, stream.size()));
    while (size > 0 && stream[size - 1] == 0) --size;
    if (size > 0) return stream.first(size);
  }
  return {};
}

void AppendH264Unit(Bytes& stream, ByteView unit) {
  AppendBigEndian<uint32_t>(stream, 1);
  AppendBytes(stream, unit);
}

std::optional<H264SequenceParameters> ParseH264SequenceParameters(ByteView unit) {
  RbspReader reader(unit);
  reader.ReadBits(8);  // The NAL unit header.
  const int64_t profile = reader.ReadBits(8);
  const int64_t constraints_and_level = reader.ReadBits(16);
  const int64_t id = reader.ReadUnsignedGolomb();
  H264SequenceParameters parameters;
  bool has_8_bits = true;
  const int64_t chroma_format = std::ranges::binary_search(kHighProfiles, profile)
                                    ? ReadChromaFormat(reader, has_8_bits, parameters)
                                    : 1;
  const int64_t frame_num_bit_count = reader.ReadUnsignedGolomb() + 4;
  ReadPictureOrderFields(reader, parameters);
  const int64_t max_reference_frame_count = reader.ReadUnsignedGolomb();
  reader.ReadFlag();  // gaps_in_frame_num_value_allowed_flag
  int64_t width = (reader.ReadUnsignedGolomb() + 1) * kMacroblockSize;
  int64_t height = (reader.ReadUnsignedGolomb() + 1) * kMacroblockSize;
  const int field_count = reader.ReadFlag() ? 1 : 2;
  height *= field_count;
  if (field_count == 2) reader.ReadFlag();  // mb_adaptive_frame_field_flag
  reader.ReadFlag();                        // direct_8x8_inference_flag
  if (reader.ReadFlag()) {
    const int horizontal_unit = chroma_format == 1 || chroma_format == 2 ? 2 : 1;
    const int vertical_unit = (chroma_format == 1 ? 2 : 1) * field_count;
    for (int side = 0; side < 2; ++side) width -= horizontal_unit * reader.ReadUnsignedGolomb();
    for (int side = 0; side < 2; ++side) height -= vertical_unit * reader.ReadUnsignedGolomb();
  }
  if (reader.HasFailed() || id > kMaxSequenceSetId || std::min(width, height) <= 0 ||
      std::max(width, height) > UINT16_MAX)
    return std::nullopt;
  parameters.id = static_cast<int>(id);
  parameters.size = {static_cast<uint16_t>(width), static_cast<uint16_t>(height)};
  parameters.has_fields = field_count == 2;
  parameters.frame_num_bit_count = static_cast<int>(std::min(frame_num_bit_count, kMaxFrameNumBitCount));
  parameters.has_multiple_reference_frames = max_reference_frame_count > 1;
  if (profile != kBaselineProfile && (constraints_and_level & kBaselineConstraint) == 0)
    parameters.profile = StreamProfile::kHigh;
  if (field_count == 2 || chroma_format != 1 || !has_8_bits) parameters.profile = StreamProfile::kDecodeOnly;
  return parameters;
}

std::optional<PictureSize> ParseH264PictureSize(ByteView unit) {
  const std::optional<H264SequenceParameters> parameters = ParseH264SequenceParameters(unit);
  return parameters ? std::optional(parameters->size) : std::nullopt;
}

// Section 7.3.2.2.
std::optional<H264PictureParameters> ParseH264PictureParameters(ByteView unit) {
  RbspReader reader(unit.subspan(1));
  const int64_t id = reader.ReadUnsignedGolomb();
  const int64_t sequence_set_id = reader.ReadUnsignedGolomb();
  if (reader.HasFailed() || id > kMaxPictureSetId || sequence_set_id > kMaxSequenceSetId) return std::nullopt;
  // Whether the rest is valid is the decoder's concern.
  H264PictureParameters parameters{static_cast<int>(id), static_cast<int>(sequence_set_id)};
  reader.ReadFlag();  // entropy_coding_mode_flag
  parameters.has_bottom_field_order = reader.ReadFlag();
  SkipSliceGroups(reader);
  for (int64_t& count : parameters.reference_counts) count = reader.ReadUnsignedGolomb() + 1;
  parameters.has_weight_tables[0] = reader.ReadFlag();
  parameters.has_weight_tables[1] = reader.ReadBits(2) == 1;
  reader.SkipGolombCodes(3);  // The quantizers.
  reader.ReadBits(2);         // The flags of the filter and of intra prediction.
  parameters.has_redundant_count = reader.ReadFlag();
  return parameters;
}

// Section 7.3.3.
std::optional<H264SliceHeader> ParseH264SliceHeader(ByteView unit) {
  RbspReader reader(unit.subspan(1));
  reader.SkipGolombCodes(1);  // first_mb_in_slice
  const int64_t slice_type = reader.ReadUnsignedGolomb();
  const int64_t picture_set_id = reader.ReadUnsignedGolomb();
  if (reader.HasFailed() || picture_set_id > kMaxPictureSetId) return std::nullopt;
  return H264SliceHeader{static_cast<int>(picture_set_id), slice_type % 5 == 1, slice_type % 5 == 2};
}

std::optional<int> ParseH264FrameNum(ByteView slice_unit, const H264SequenceParameters& sequence) {
  RbspReader reader(slice_unit.subspan(1));
  reader.SkipGolombCodes(3);  // first_mb_in_slice, slice_type and pic_parameter_set_id
  if (sequence.has_separate_planes) reader.ReadBits(2);  // colour_plane_id
  const auto frame_num = static_cast<int>(reader.ReadBits(sequence.frame_num_bit_count));
  return reader.HasFailed() ? std::nullopt : std::optional(frame_num);
}

// Sections 7.3.3 and 7.3.3.3.
bool HasH264ReferenceReset(ByteView slice_unit, const H264SequenceParameters& sequence,
                           const H264PictureParameters& picture) {
  constexpr int kResetOperation = 5;
  // By operation.
  constexpr std::array kArgumentCounts = {0, 1, 1, 2, 1, 0, 1};
  // By slice type: P, B, I, SP and SI.
  constexpr std::array kListCounts = {1, 2, 0, 1, 0};
  if (GetH264UnitType(slice_unit[0]) != H264UnitType::kSlice || (slice_unit[0] & kH264ReferenceMask) == 0)
    return false;
  RbspReader reader(slice_unit.subspan(1, std::min(slice_unit.size() - 1, kMaxSliceHeaderSize)));
  reader.SkipGolombCodes(1);  // first_mb_in_slice
  const int list_count = kListCounts[reader.ReadUnsignedGolomb() % 5];
  reader.SkipGolombCodes(1);  // pic_parameter_set_id
  reader.ReadBits((sequence.has_separate_planes ? 2 : 0) + sequence.frame_num_bit_count);
  const bool is_field = sequence.has_fields && reader.ReadFlag();
  reader.ReadBits((is_field ? 1 : 0) + sequence.order_bit_count);
  if (sequence.has_order_deltas) reader.SkipGolombCodes(1);
  if ((sequence.order_bit_count > 0 || sequence.has_order_deltas) && picture.has_bottom_field_order &&
      !is_field)
    reader.SkipGolombCodes(1);
  if (picture.has_redundant_count) reader.SkipGolombCodes(1);
  if (list_count > 0) SkipReferenceLists(reader, list_count, sequence, picture);
  if (!reader.ReadFlag()) return false;  // adaptive_ref_pic_marking_mode_flag
  while (true) {
    const int64_t operation = reader.ReadUnsignedGolomb();
    if (operation == 0 || operation >= std::ssize(kArgumentCounts)) return false;
    if (operation == kResetOperation) return !reader.HasFailed();
    reader.SkipGolombCodes(kArgumentCounts[operation]);
  }
}

// Section 7.3.2.3.1.
bool HasH264RecoveryPoint(ByteView unit) {
  constexpr int kUserDataType = 5;
  constexpr int kRecoveryPointType = 6;
  RbspReader reader(unit.subspan(1));
  const auto read_number = [&] {
    int64_t number = 0;
    for (int64_t byte = 255; byte == 255; number += byte) byte = reader.ReadBits(8);
    return number;
  };
  while (true) {
    const int64_t type = read_number();
    int64_t size = read_number();
    if (reader.HasFailed()) return false;
    if (type == kRecoveryPointType) return true;
    // A message that leaves no room for another, such as a stamp, is not read through.
    if (type == kUserDataType && size + size / 255 + 4 >= std::ssize(unit)) return false;
    while (size-- > 0 && !reader.HasFailed()) reader.ReadBits(8);
  }
}

}  // namespace ronde
