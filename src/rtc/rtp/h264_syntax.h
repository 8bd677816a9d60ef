#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "media/model/frame.h"
#include "rtc/rtp/picture_size.h"

namespace ronde {

// ITU-T H.264, table 7-1, and RFC 6184, table 1.
enum class H264UnitType : uint8_t {
  kSlice = 1,
  kIdrSlice = 5,
  kSupplementalInformation = 6,
  kSequenceParameterSet = 7,
  kPictureParameterSet = 8,
  kAccessUnitDelimiter = 9,
  kLastSingleUnit = 23,
  kAggregate = 24,  // STAP-A.
  kFragment = 28,   // FU-A.
};

inline constexpr uint8_t kH264UnitTypeMask = 0x1f;
inline constexpr uint8_t kH264ReferenceMask = 0x60;  // nal_ref_idc

constexpr H264UnitType GetH264UnitType(uint8_t header) {
  return static_cast<H264UnitType>(header & kH264UnitTypeMask);
}

// Iterates over the NAL units of an Annex B byte stream. Bytes before the first start code count as a unit.
class NalUnitReader {
 public:
  explicit NalUnitReader(ByteView stream) : remaining_(stream) {}

  // Returns the next unit without start code and trailing zeros, or an empty view at the end.
  ByteView ReadUnit();

 private:
  ByteView remaining_;
};

// Appends `unit` with a four-byte start code.
void AppendH264Unit(Bytes& stream, ByteView unit);

struct H264SequenceParameters {
  int id = 0;
  PictureSize size;  // After cropping.
  // B-frames show only in the slices.
  StreamProfile profile = StreamProfile::kBaseline;
  int frame_num_bit_count = 4;
  bool has_multiple_reference_frames = false;
  bool has_separate_planes = false;
  bool has_chroma = true;
  bool has_fields = false;
  // A slice header has pic_order_cnt_lsb, delta_pic_order_cnt or neither.
  int order_bit_count = 0;
  bool has_order_deltas = false;
};

struct H264PictureParameters {
  int id = 0;
  int sequence_set_id = 0;
  bool has_bottom_field_order = false;
  std::array<int64_t, 2> reference_counts{};  // By list.
  std::array<bool, 2> has_weight_tables{};    // In P slices, and in B slices.
  bool has_redundant_count = false;
};

struct H264SliceHeader {
  int picture_set_id = 0;
  bool is_bidirectional = false;
  bool is_intra = false;
};

// Each returns nothing if `unit` is malformed.
std::optional<H264SequenceParameters> ParseH264SequenceParameters(ByteView unit);
std::optional<PictureSize> ParseH264PictureSize(ByteView unit);
std::optional<H264PictureParameters> ParseH264PictureParameters(ByteView unit);
std::optional<H264SliceHeader> ParseH264SliceHeader(ByteView unit);
std::optional<int> ParseH264FrameNum(ByteView slice_unit, const H264SequenceParameters& sequence);
// Returns true if the slice has memory_management_control_operation 5, after which frame_num restarts.
bool HasH264ReferenceReset(ByteView slice_unit, const H264SequenceParameters& sequence,
                           const H264PictureParameters& picture);
// Returns true if an SEI unit has a recovery point message (section D.2.8).
bool HasH264RecoveryPoint(ByteView unit);

}  // namespace ronde
