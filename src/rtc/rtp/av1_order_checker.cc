#include "rtc/rtp/av1_order_checker.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

enum class FrameType : uint8_t { kKey, kInter, kIntraOnly, kSwitch };

constexpr int kMaxScore = 12;
constexpr int kGapPenalty = 4;

int ReadInteger(BitReader& reader, int bit_count) { return static_cast<int>(reader.ReadBits(bit_count)); }

void SkipUnsignedVariableLength(BitReader& reader) {
  size_t zero_count = 0;
  while (!reader.ReadFlag() && !reader.HasFailed()) ++zero_count;
  if (zero_count < 32) reader.SkipBits(zero_count);
}

}  // namespace

void Av1OrderChecker::ReadOperatingPoints(BitReader& reader, Sequence& sequence) {
  int buffer_delay_bit_count = 0;
  if (reader.ReadFlag()) {  // timing_info_present_flag
    reader.SkipBits(64);
    const bool has_equal_intervals = reader.ReadFlag();
    if (has_equal_intervals) SkipUnsignedVariableLength(reader);
    if (reader.ReadFlag()) {  // decoder_model_info_present_flag
      buffer_delay_bit_count = ReadInteger(reader, 5) + 1;
      reader.SkipBits(32);
      sequence.removal_time_bit_count = ReadInteger(reader, 5) + 1;
      const int presentation_time_bit_count = ReadInteger(reader, 5) + 1;
      if (!has_equal_intervals) sequence.presentation_time_bit_count = presentation_time_bit_count;
    }
  }
  const bool has_display_delays = reader.ReadFlag();
  sequence.operating_point_count = ReadInteger(reader, 5) + 1;
  for (int index = 0; index < sequence.operating_point_count; ++index) {
    const int layers = ReadInteger(reader, 12);
    if (reader.ReadBits(5) > 7) reader.SkipBits(1);  // seq_level_idx, seq_tier
    const bool has_decoder_model = buffer_delay_bit_count > 0 && reader.ReadFlag();
    if (has_decoder_model) reader.SkipBits(2 * buffer_delay_bit_count + 1);
    sequence.decoder_model_layers[index] = has_decoder_model ? layers : -1;
    if (has_display_delays && reader.ReadFlag()) reader.SkipBits(4);
  }
}

void Av1OrderChecker::ReadSequenceHeader(ByteView payload) {
  BitReader reader(payload);
  sequence_ = {};
  reader.SkipBits(4);
  if (reader.ReadFlag()) return;  // reduced_still_picture_header
  ReadOperatingPoints(reader, sequence_);
  const int width_bit_count = ReadInteger(reader, 4) + 1;
  const int height_bit_count = ReadInteger(reader, 4) + 1;
  reader.SkipBits(width_bit_count + height_bit_count);
  if (reader.ReadFlag()) {  // frame_id_numbers_present_flag
    sequence_.frame_id_bit_count = ReadInteger(reader, 4) + 2;
    sequence_.frame_id_bit_count += ReadInteger(reader, 3) + 1;
  }
  reader.SkipBits(7);
  if (!reader.ReadFlag()) return;  // enable_order_hint
  reader.SkipBits(2);
  if (!reader.ReadFlag()) sequence_.screen_content_tools = ReadInteger(reader, 1);
  if (sequence_.screen_content_tools > 0 && !reader.ReadFlag())
    sequence_.integer_motion_vectors = ReadInteger(reader, 1);
  const int order_hint_bit_count = ReadInteger(reader, 3) + 1;
  if (!reader.HasFailed()) sequence_.order_hint_bit_count = order_hint_bit_count;
}

void Av1OrderChecker::SkipRemovalTimes(BitReader& reader, int temporal_id, int spatial_id) const {
  if (sequence_.removal_time_bit_count == 0 || !reader.ReadFlag()) return;
  const int own_layers = 1 << temporal_id | 1 << (spatial_id + 8);
  for (int index = 0; index < sequence_.operating_point_count; ++index) {
    const int layers = sequence_.decoder_model_layers[index];
    if (layers == 0 || (layers > 0 && (layers & own_layers) == own_layers))
      reader.SkipBits(sequence_.removal_time_bit_count);
  }
}

bool Av1OrderChecker::DetectGap(ByteView frame_header, int temporal_id, int spatial_id) {
  if (sequence_.order_hint_bit_count == 0) return false;
  BitReader reader(frame_header);
  if (reader.ReadFlag())  // show_existing_frame
    return AddShownFrame(reference_order_hints_[reader.ReadBits(3)]);
  const auto type = static_cast<FrameType>(reader.ReadBits(2));
  const bool is_shown = reader.ReadFlag();
  reader.SkipBits(is_shown ? sequence_.presentation_time_bit_count : 1);
  const bool refreshes_all = type == FrameType::kSwitch || (type == FrameType::kKey && is_shown);
  const bool is_error_resilient = refreshes_all || reader.ReadFlag();
  reader.SkipBits(1);
  const bool has_screen_content_tools = sequence_.screen_content_tools == kSelectPerFrame
                                            ? reader.ReadFlag()
                                            : sequence_.screen_content_tools == 1;
  if (has_screen_content_tools && sequence_.integer_motion_vectors == kSelectPerFrame) reader.SkipBits(1);
  reader.SkipBits(sequence_.frame_id_bit_count + (type == FrameType::kSwitch ? 0 : 1));
  const int order_hint = ReadInteger(reader, sequence_.order_hint_bit_count);
  if (type == FrameType::kInter && !is_error_resilient) reader.SkipBits(3);
  SkipRemovalTimes(reader, temporal_id, spatial_id);
  const int refreshed_references = refreshes_all ? 0xff : ReadInteger(reader, 8);
  if (reader.HasFailed()) return AddShownFrame(std::nullopt);
  for (int index = 0; index < std::ssize(reference_order_hints_); ++index) {
    if ((refreshed_references >> index & 1) != 0) reference_order_hints_[index] = order_hint;
  }
  if (type == FrameType::kKey) shown_order_hint_.reset();
  return is_shown && AddShownFrame(order_hint);
}

// The spatial layers of a picture can share an order hint.
bool Av1OrderChecker::AddShownFrame(std::optional<int> order_hint) {
  const std::optional<int> previous = std::exchange(shown_order_hint_, order_hint);
  if (!previous || !order_hint || previous == order_hint) return false;
  const bool has_gap = ((*order_hint - *previous) & ((1 << sequence_.order_hint_bit_count) - 1)) > 1;
  const int score = score_;
  score_ = std::clamp(score + (has_gap ? -kGapPenalty : 1), -kMaxScore, kMaxScore);
  return has_gap && score > 0;
}

}  // namespace ronde
