#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "media/h264/cavlc.h"
#include "media/h264/intra_prediction.h"

namespace ronde::h264 {

// The slice header's fields that describe the picture. The parameter sets are those of
// `AppendH264ParameterSets`.
struct PictureHeader {
  bool is_keyframe = true;
  uint16_t frame_num = 0;
  uint8_t keyframe_id = 0;
};

// A macroblock that is not skipped.
struct CodedMacroblock {
  bool HasResidual() const { return intra_modes || residual.coded_blocks != 0 || residual.HasChromaDc(); }

  std::optional<IntraModes> intra_modes;
  MotionVector motion_difference;
  int qp = 0;
  Residual residual;
};

// Writes one slice at a time (sections 7.3.3 to 7.3.5).
class SliceWriter {
 public:
  // A position to which the writer can return within a slice.
  struct State {
    BitWriter writer{nullptr};
    int skip_count = 0;
    int qp = 0;
    // The emulation prevention bytes that the first `scanned_size` bytes need.
    int scanned_size = 0;
    int escape_count = 0;
    int zero_count = 0;
  };

  void StartSlice(const PictureHeader& header, int first_macroblock, int qp);
  void SkipMacroblock() { ++state_.skip_count; }
  // `left` and `top` are null for a neighbour outside the slice.
  void WriteMacroblock(const CodedMacroblock& macroblock, const LevelCounts* left, const LevelCounts* top,
                       LevelCounts& counts);
  // Appends the NAL unit with its start code.
  void FinishSlice(Bytes& output);

  const State& GetState() const { return state_; }
  void RestoreState(const State& state) { state_ = state; }
  // An upper bound on the size of the NAL unit, if only skipped macroblocks follow.
  int GetMaxSize() const { return state_.scanned_size + state_.escape_count + kMaxTailSize; }

 private:
  // The last bits, a run of skipped macroblocks and the trailing bits, with emulation prevention.
  static constexpr int kMaxTailSize = 8;

  // Scans the complete bytes from `scanned_size` on.
  void CountEscapes();
  // Returns true if an emulation prevention byte precedes `byte` (section 7.4.1).
  static bool NeedsEscape(uint8_t byte, int& zero_count);

  bool is_keyframe_ = false;
  State state_;
  // Holds a full slice and the largest macroblock.
  std::array<uint8_t, 4096> buffer_{};
};

}  // namespace ronde::h264
