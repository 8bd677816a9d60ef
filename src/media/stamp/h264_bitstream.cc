#include "media/stamp/h264_bitstream.h"

#include <algorithm>

#include "base/hash.h"
#include "media/stamp/nal_unit_writer.h"
#include "media/stamp/stamp_block.h"

namespace ronde {
namespace {

// ITU-T H.264, table 7-1.
constexpr uint8_t kNonIdrSlice = 1;
constexpr uint8_t kIdrSlice = 5;
constexpr uint8_t kSei = 6;
constexpr uint8_t kSps = 7;
constexpr uint8_t kPps = 8;
constexpr uint8_t kPrefix = 14;
constexpr uint8_t kNalUnitTypeMask = 0x1f;

constexpr uint8_t kUserDataUnregistered = 5;
constexpr uint8_t kSeiSizeContinuation = 255;
constexpr uint8_t kTrailingBits = 0x80;
constexpr std::string_view kStartCode("\0\0\1", 3);

// The width of frame_num and of pic_order_cnt_lsb.
constexpr int kCounterBitCount = 16;
constexpr uint32_t kMacroblockSize = 16;
// A grey intra macroblock takes one byte.
constexpr uint32_t kMaxIntraSliceMacroblockCount = kMaxH264NalUnitSize - 20;
// With its start code. It leaves room for the frame's P slice in the packet of the last SEI.
constexpr size_t kMaxSeiSize = kMaxH264NalUnitSize - 30;
// The start code, the NAL unit header, the message's type, the last byte of its size, and the trailing bits.
constexpr size_t kSeiOverhead = 8;

uint32_t CountMacroblocks(uint32_t pixel_count) {
  return (pixel_count + kMacroblockSize - 1) / kMacroblockSize;
}
uint32_t CountMacroblocks(const FrameStamp& stamp) {
  return CountMacroblocks(stamp.width) * CountMacroblocks(stamp.height);
}

// Table A-1.
uint8_t SelectLevel(const VideoFormat& format) {
  struct Level {
    uint8_t value;
    uint32_t max_macroblock_rate;
    uint32_t max_macroblock_count;
    int max_kbps;
  };
  const uint32_t count = CountMacroblocks(format.width) * CountMacroblocks(format.height);
  for (const Level& level : {Level{10, 1485, 99, 64},
                             {11, 3000, 396, 192},
                             {12, 6000, 396, 384},
                             {13, 11'880, 396, 768},
                             {21, 19'800, 792, 4000},
                             {22, 20'250, 1620, 4000},
                             {30, 40'500, 1620, 10'000},
                             {31, 108'000, 3600, 14'000}}) {
    if (count <= level.max_macroblock_count && count * format.frame_rate <= level.max_macroblock_rate &&
        format.bitrate.GetKbps() <= level.max_kbps)
      return level.value;
  }
  return 40;
}

// Section E.1.1: the colours, without which players assume BT.709 at 720p, the frame rate, and that a decoder
// need not delay output for reordering.
void WriteVideoUsabilityInformation(NalUnitWriter& writer, uint32_t frame_rate) {
  writer.WriteBits(0, 2);  // No aspect ratio or overscan.
  writer.WriteBits(0b1'101'0'1,
                   6);             // An unspecified video format with limited range and a colour description.
  writer.WriteBits(0x060606, 24);  // The primaries, transfer function and matrix of BT.601.
  writer.WriteFlag(false);         // chroma_loc_info_present_flag
  writer.WriteFlag(true);          // timing_info_present_flag
  writer.WriteBits(1, 32);         // num_units_in_tick
  writer.WriteBits(2 * frame_rate, 32);  // time_scale
  writer.WriteBits(0, 4);                // No fixed frame rate, HRD parameters or picture structure.
  writer.WriteFlag(true);                // bitstream_restriction_flag
  writer.WriteFlag(true);                // motion_vectors_over_pic_boundaries_flag
  writer.WriteExpGolomb(0);              // max_bytes_per_pic_denom
  writer.WriteExpGolomb(0);              // max_bits_per_mb_denom
  writer.WriteExpGolomb(15);             // log2_max_mv_length_horizontal
  writer.WriteExpGolomb(15);             // log2_max_mv_length_vertical
  writer.WriteExpGolomb(0);              // max_num_reorder_frames
  writer.WriteExpGolomb(1);              // max_dec_frame_buffering
}

// Section 7.3.2.1.1.
void AppendSequenceParameterSet(Bytes& output, const VideoFormat& format) {
  NalUnitWriter writer(output, kSps, true);
  writer.WriteBits(0x42e0, 16);  // Constrained Baseline.
  writer.WriteBits(SelectLevel(format), 8);
  writer.WriteExpGolomb(0);                     // seq_parameter_set_id
  writer.WriteExpGolomb(kCounterBitCount - 4);  // log2_max_frame_num_minus4
  writer.WriteExpGolomb(0);  // pic_order_cnt_type: type 2 forbids consecutive non-reference pictures.
  writer.WriteExpGolomb(kCounterBitCount - 4);  // log2_max_pic_order_cnt_lsb_minus4
  writer.WriteExpGolomb(1);                     // max_num_ref_frames
  writer.WriteFlag(false);                      // gaps_in_frame_num_value_allowed_flag
  writer.WriteExpGolomb(CountMacroblocks(format.width) - 1);
  writer.WriteExpGolomb(CountMacroblocks(format.height) - 1);
  writer.WriteBits(0b111, 3);  // frame_mbs_only_flag, direct_8x8_inference_flag, frame_cropping_flag
  for (const uint32_t pixel_count : {format.width, format.height}) {
    writer.WriteExpGolomb(0);
    writer.WriteExpGolomb((CountMacroblocks(pixel_count) * kMacroblockSize - pixel_count) / 2);
  }
  writer.WriteFlag(true);  // vui_parameters_present_flag
  WriteVideoUsabilityInformation(writer, format.frame_rate);
  writer.WriteTrailingBits();
}

// Section 7.3.2.2.
void AppendPictureParameterSet(Bytes& output) {
  NalUnitWriter writer(output, kPps, true);
  writer.WriteBits(0b11, 2);   // Both parameter set IDs are 0.
  writer.WriteBits(0, 2);      // CAVLC, and no bottom field order.
  writer.WriteBits(0b111, 3);  // One slice group, and one reference in each list.
  writer.WriteBits(0, 3);      // No weighted prediction.
  writer.WriteBits(0b111, 3);  // The three quantizer offsets are 0.
  writer.WriteBits(0, 3);      // No deblocking control, constrained intra prediction or redundant pictures.
  writer.WriteTrailingBits();
}

// Sections G.7.3.1.1 and G.7.3.2.12.1. Decoders without SVC ignore it.
void AppendPrefix(Bytes& output, const FrameStamp& stamp) {
  const bool is_reference = stamp.temporal_layer == 0;
  NalUnitWriter writer(output, kPrefix, is_reference);
  writer.WriteFlag(true);  // svc_extension_flag
  writer.WriteFlag(stamp.is_keyframe);
  writer.WriteBits(0, 6);     // priority_id
  writer.WriteBits(0x80, 8);  // no_inter_layer_pred_flag; dependency_id and quality_id are 0.
  writer.WriteBits(stamp.temporal_layer, 3);
  writer.WriteBits(0b01111, 5);  // discardable_flag, output_flag, reserved_three_2bits
  if (!is_reference) return;
  writer.WriteBits(0, 2);  // store_ref_base_pic_flag, additional_prefix_nal_unit_extension_flag
  writer.WriteTrailingBits();
}

// Sections 7.3.3 to 7.3.5. Only temporal layer 0 is used for reference, so dropping the other layers leaves
// no gap in frame_num.
void AppendSlice(Bytes& output, const FrameStamp& stamp, const StreamContext& context,
                 uint32_t first_macroblock, uint32_t macroblock_count) {
  constexpr uint32_t kPredictedSliceType = 5;
  constexpr uint32_t kIntraSliceType = 7;
  // I_16x16 with DC prediction (00100), DC chroma prediction (1), no quantizer change (1), no residual (1).
  constexpr uint32_t kGreyMacroblock = 0b00100111;

  const bool is_reference = stamp.temporal_layer == 0;
  const uint32_t pattern_length = context.GetPatternLength();
  NalUnitWriter writer(output, stamp.is_keyframe ? kIdrSlice : kNonIdrSlice, is_reference);
  writer.WriteExpGolomb(first_macroblock);
  writer.WriteExpGolomb(stamp.is_keyframe ? kIntraSliceType : kPredictedSliceType);
  writer.WriteExpGolomb(0);  // pic_parameter_set_id
  writer.WriteBits((context.frames_since_keyframe + pattern_length - 1) / pattern_length, kCounterBitCount);
  if (stamp.is_keyframe) writer.WriteExpGolomb(stamp.frame_number & 0xffff);  // idr_pic_id
  writer.WriteBits(2 * context.frames_since_keyframe, kCounterBitCount);      // pic_order_cnt_lsb
  // IDR: the two flags of dec_ref_pic_marking. P: no override or modification of the reference list.
  writer.WriteBits(0, 2);
  if (!stamp.is_keyframe && is_reference) writer.WriteFlag(false);  // adaptive_ref_pic_marking_mode_flag
  writer.WriteExpGolomb(0);                                         // slice_qp_delta
  if (stamp.is_keyframe) {
    for (uint32_t count = macroblock_count; count > 0; --count) writer.WriteBits(kGreyMacroblock, 8);
  } else {
    writer.WriteExpGolomb(macroblock_count);  // mb_skip_run
  }
  writer.WriteTrailingBits();
}

Bytes WriteSlices(const FrameStamp& stamp, const StreamContext& context) {
  const uint32_t total_count = CountMacroblocks(stamp);
  const uint32_t max_count = stamp.is_keyframe ? kMaxIntraSliceMacroblockCount : total_count;
  Bytes slices;
  for (uint32_t first_macroblock = 0; first_macroblock < total_count; first_macroblock += max_count) {
    if (context.temporal_layer_count > 1) AppendPrefix(slices, stamp);
    AppendSlice(slices, stamp, context, first_macroblock,
                std::min(max_count, total_count - first_macroblock));
  }
  return slices;
}

// Section 7.3.2.3. `user_data` starts with its UUID and has no zero byte. Returns its offset in `output`.
size_t AppendSei(Bytes& output, ByteView user_data) {
  NalUnitWriter(output, kSei, false).WriteBits(kUserDataUnregistered, 8);
  output.insert(output.end(), user_data.size() / kSeiSizeContinuation, kSeiSizeContinuation);
  output.push_back(user_data.size() % kSeiSizeContinuation);
  const size_t offset = output.size();
  AppendBytes(output, user_data);
  output.push_back(kTrailingBits);
  return offset;
}

// Returns the size of the user data in the next of the equal SEIs that fill `output` up to `end_offset`.
size_t ComputeUserDataSize(const Bytes& output, size_t end_offset) {
  if (end_offset <= output.size() + kSeiOverhead) return 0;
  const size_t remaining_size = end_offset - output.size();
  const size_t size = remaining_size / ((remaining_size - 1) / kMaxSeiSize + 1) - kSeiOverhead;
  // The size field has one more byte for each 255 bytes.
  return size - size / (kSeiSizeContinuation + 1);
}

// Returns the offset of the header of the next NAL unit that starts at or after `offset`.
std::optional<size_t> FindNalUnit(ByteView stream, size_t offset) {
  const size_t start_code_offset = AsText(stream).find(kStartCode, offset);
  if (start_code_offset == std::string_view::npos) return std::nullopt;
  const size_t header_offset = start_code_offset + kStartCode.size();
  return header_offset < stream.size() ? std::optional(header_offset) : std::nullopt;
}

bool IsSlice(uint8_t nal_unit_header) {
  const uint8_t type = nal_unit_header & kNalUnitTypeMask;
  return type == kNonIdrSlice || type == kIdrSlice;
}

// Returns the offset of the three-byte or four-byte start code before `header_offset`.
size_t FindStartCode(ByteView stream, size_t header_offset) {
  const size_t offset = header_offset - kStartCode.size();
  return offset > 0 && stream[offset - 1] == 0 ? offset - 1 : offset;
}

// True for a slice that does not start at macroblock 0, and for the prefix NAL unit of such a slice.
bool ContinuesPicture(ByteView stream, size_t header_offset) {
  if ((stream[header_offset] & kNalUnitTypeMask) == kPrefix) {
    header_offset = FindNalUnit(stream, header_offset).value_or(header_offset);
  }
  return IsSlice(stream[header_offset]) && header_offset + 1 < stream.size() &&
         stream[header_offset + 1] < 0x80;
}

}  // namespace

Bytes WriteH264AccessUnit(const FrameStamp& stamp, size_t target_size, const StreamContext& context) {
  RONDE_CHECK(stamp.width > 0 && stamp.height > 0);
  const Bytes slices = WriteSlices(stamp, context);
  Bytes payload;
  payload.reserve(target_size + sizeof(uint64_t));
  if (stamp.is_keyframe) AppendH264ParameterSets(payload, {stamp.width, stamp.height, context.frame_rate});
  const size_t end_offset = target_size - std::min(target_size, slices.size());
  Bytes user_data = EncodeStampBlock(stamp, ComputeUserDataSize(payload, end_offset));
  const size_t block_offset = AppendSei(payload, user_data);
  while (const size_t size = ComputeUserDataSize(payload, end_offset)) {
    const uint64_t seed = ComputeHash(user_data);
    user_data.clear();
    AppendFiller(user_data, size, seed);
    AppendSei(payload, user_data);
  }
  AppendBytes(payload, slices);
  WriteStampChecksum(payload, block_offset);
  return payload;
}

void AppendH264ParameterSets(Bytes& output, const VideoFormat& format) {
  AppendSequenceParameterSet(output, format);
  AppendPictureParameterSet(output);
}

size_t ComputeH264StampSize(const FrameStamp& stamp) {
  const size_t block_size = EncodeStampBlock(stamp, 0).size();
  return block_size + block_size / kSeiSizeContinuation + kSeiOverhead;
}

Bytes AddH264Stamp(ByteView access_unit, const FrameStamp& stamp) {
  std::optional<size_t> offset = FindNalUnit(access_unit, 0);
  while (offset && !IsSlice(access_unit[*offset])) offset = FindNalUnit(access_unit, *offset);
  RONDE_CHECK(offset.has_value());
  const size_t slice_offset = FindStartCode(access_unit, *offset);
  Bytes payload(access_unit.begin(), access_unit.begin() + slice_offset);
  const size_t block_offset = AppendSei(payload, EncodeStampBlock(stamp, 0));
  AppendBytes(payload, access_unit.subspan(slice_offset));
  WriteStampChecksum(payload, block_offset);
  return payload;
}

std::optional<size_t> FindH264StampBlock(ByteView payload) {
  for (auto offset = FindNalUnit(payload, 0); offset && !IsSlice(payload[*offset]);
       offset = FindNalUnit(payload, *offset)) {
    ByteReader reader(payload.subspan(*offset));
    if (reader.ReadInteger<uint8_t>() != kSei || reader.ReadInteger<uint8_t>() != kUserDataUnregistered) {
      continue;
    }
    while (reader.ReadInteger<uint8_t>() == kSeiSizeContinuation) {
    }
    if (StartsWithStampBlock(reader.GetRemaining())) return payload.size() - reader.GetRemaining().size();
  }
  return std::nullopt;
}

std::vector<ByteView> SplitAccessUnits(ByteView stream) {
  std::vector<ByteView> access_units;
  size_t start_offset = 0;
  bool follows_slice = false;
  for (auto offset = FindNalUnit(stream, 0); offset; offset = FindNalUnit(stream, *offset)) {
    if (follows_slice && !ContinuesPicture(stream, *offset)) {
      const size_t end_offset = FindStartCode(stream, *offset);
      access_units.push_back(stream.subspan(start_offset, end_offset - start_offset));
      start_offset = end_offset;
    }
    follows_slice = IsSlice(stream[*offset]);
  }
  if (start_offset < stream.size()) access_units.push_back(stream.subspan(start_offset));
  return access_units;
}

}  // namespace ronde
