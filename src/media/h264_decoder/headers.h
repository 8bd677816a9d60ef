#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/result.h"
#include "media/h264_decoder/bit_reader.h"
#include "media/model/rectangle.h"

namespace ronde::h264 {

inline constexpr int kMaxReferenceCount = 16;

// Sections 7.3.2.1.1 and E.1.1.
struct SequenceParameters {
  int frame_num_bit_count = 0;
  // Zero for pic_order_cnt_type 2.
  int order_bit_count = 0;
  int max_reference_count = 0;
  int column_count = 0;
  int row_count = 0;
  Rectangle visible_area;
  double sample_aspect_ratio = 1;
  bool is_full_range = false;
  int matrix_coefficients = 2;
};

// Section 7.3.2.2.
struct PictureParameters {
  int sequence_id = 0;
  bool has_bottom_field_order = false;
  int reference_count = 0;
  int qp = 0;
  int chroma_qp_offset = 0;
  bool has_filter_control = false;
  bool has_constrained_intra_prediction = false;
};

struct ParameterSets {
  std::map<int, SequenceParameters> sequences;
  std::map<int, PictureParameters> pictures;
};

// Table 7-9.
enum MarkingOperation {
  kRemoveShortTerm = 1,
  kRemoveLongTerm,
  kConvert,
  kLimitLongTerm,
  kRemoveAll,
  kMarkCurrent
};

// A modification of the reference list (section 7.3.3.1), or a marking operation (section 7.3.3.3).
struct ReferenceOperation {
  int kind = 0;
  int value = 0;
  int long_term_index = 0;
};

// Section 7.3.3.
struct SliceHeader {
  SequenceParameters sequence;
  PictureParameters picture;
  bool is_idr = false;
  bool is_reference = false;
  int first_macroblock = 0;
  bool is_intra = false;
  int frame_num = 0;
  int order_count = 0;
  int reference_count = 0;
  std::vector<ReferenceOperation> list_modifications;
  bool is_long_term_idr = false;
  // Absent for the sliding window.
  std::optional<std::vector<ReferenceOperation>> marking_operations;
  int qp = 0;
  bool is_filtered = true;
  bool filters_slice_edges = true;
  int alpha_offset = 0;
  int beta_offset = 0;
};

// These accept the Constrained Baseline profile, without pic_order_cnt_type 1.
Status ParseSequenceParameters(BitReader reader, ParameterSets& sets);
Status ParsePictureParameters(BitReader reader, ParameterSets& sets);
// Leaves `reader` at the slice's data.
Result<SliceHeader> ParseSliceHeader(BitReader& reader, bool is_idr, bool is_reference,
                                     const ParameterSets& sets);

}  // namespace ronde::h264
