#include "rtc/rtp/h264_syntax.h"

#include <algorithm>
#include <array>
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
int64_t ReadChromaFormat(RbspReader& reader, bool& has_8_bits) {
  const int64_t chroma_format = reader.ReadUnsignedGolomb();
  if (chroma_format == 3) reader.ReadFlag();  // separate_colour_plane_flag
  for (int component = 0; component < 2; ++component) has_8_bits &= reader.ReadUnsignedGolomb() == 0;
  reader.ReadFlag();  // qpprime_y_zero_transform_bypass_flag
  if (reader.ReadFlag()) {
    for (int index = 0; index < (chroma_format == 3 ? 12 : 8); ++index) {
      if (reader.ReadFlag()) SkipScalingList(reader, index < 6 ? 16 : 64);
    }
  }
  return chroma_format;
}

void SkipPictureOrderFields(RbspReader& reader) {
  const int64_t order_type = reader.ReadUnsignedGolomb();
  if (order_type == 0) reader.SkipGolombCodes(1);
  if (order_type == 1) {
    reader.ReadFlag();
    reader.SkipGolombCodes(2);
    reader.SkipGolombCodes(reader.ReadUnsignedGolomb());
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
  bool has_8_bits = true;
  const int64_t chroma_format =
      std::ranges::binary_search(kHighProfiles, profile) ? ReadChromaFormat(reader, has_8_bits) : 1;
  const int64_t frame_num_bit_count = reader.ReadUnsignedGolomb() + 4;
  SkipPictureOrderFields(reader);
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
  H264SequenceParameters parameters{static_cast<int>(id),
                                    {static_cast<uint16_t>(width), static_cast<uint16_t>(height)}};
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
  return H264PictureParameters{static_cast<int>(id), static_cast<int>(sequence_set_id)};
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
  const auto frame_num = static_cast<int>(reader.ReadBits(sequence.frame_num_bit_count));
  return reader.HasFailed() ? std::nullopt : std::optional(frame_num);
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
