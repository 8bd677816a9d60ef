#pragma once

#include <array>
#include <optional>

#include "rtc/rtp/bit_reader.h"

namespace ronde {

// Finds the pictures that an AV1 sender has discarded before it numbered the packets, from the order hints of
// the shown frames. A stream without order hints shows no sign.
class Av1OrderChecker {
 public:
  // Both take the payload of an OBU (AV1 specification, sections 5.5 and 5.9).
  void ReadSequenceHeader(ByteView payload);
  // Returns true if a shown frame is missing before this one.
  bool DetectGap(ByteView frame_header, int temporal_id, int spatial_id);

 private:
  static constexpr int kSelectPerFrame = 2;

  struct Sequence {
    // Zero if the field is absent.
    int presentation_time_bit_count = 0;
    int removal_time_bit_count = 0;
    int frame_id_bit_count = 0;
    int order_hint_bit_count = 0;
    // The `operating_point_idc` of each operating point that has a decoder model, or else -1.
    std::array<int, 32> decoder_model_layers{};
    int operating_point_count = 0;
    int screen_content_tools = kSelectPerFrame;
    int integer_motion_vectors = kSelectPerFrame;
  };

  static void ReadOperatingPoints(BitReader& reader, Sequence& sequence);
  void SkipRemovalTimes(BitReader& reader, int temporal_id, int spatial_id) const;
  bool AddShownFrame(std::optional<int> order_hint);

  Sequence sequence_;
  std::array<std::optional<int>, 8> reference_order_hints_;
  std::optional<int> shown_order_hint_;
  // Positive while the sender's order hints count its shown frames, which the specification does not require.
  int score_ = 0;
};

}  // namespace ronde
