#pragma once

#include <span>
#include <vector>

#include "media/h264/sample_kernels.h"
#include "media/model/rectangle.h"

namespace ronde::h264 {

// Finds the macroblocks that can stay as they are in the reference picture, without transforming them.
//
// One is static while it differs from the reference no more than when it was last coded, or found not to be
// worth coding, at about the current quantizer. Most of a call's picture is, and costs one pass or none.
class ChangeDetector {
 public:
  ChangeDetector(int column_count, int row_count);

  // Samples outside `areas` are those of the previous picture.
  void MarkAreas(std::span<const Rectangle> areas);
  // Lower for a macroblock that is rarely coded: its quality lasts for more frames.
  int GetQpOffset(int index) const {
    return change_rates_[index] * (2 * kMaxQpOffset + 1) / 256 - kMaxQpOffset;
  }
  // Writes zero to `changes` for each static macroblock of the row, and else its SAD. `source` and
  // `reference` are the row's first macroblock.
  void MeasureRow(int row, const PlanePointers& source, const PlanePointers& reference, int qp, int* changes);
  bool IsSettled(int index) const { return is_settled_[index] != 0; }
  // Records that the macroblock is as good as `qp` allows: with the difference that `MeasureRow` saw, or
  // `sads`.
  void AcceptMacroblock(int index, int qp);
  void AcceptMacroblock(int index, int qp, const BlockSads& sads);
  void CountChange(int index);
  // Records that it was left with an unknown difference.
  void ForgetMacroblock(int index) { AcceptMacroblock(index, kMaxQp, {}); }

 private:
  static constexpr int kMaxQpOffset = 4;
  static constexpr int kChangeRateFrameCount = 8;

  const int column_count_;
  std::vector<BlockSads> accepted_sads_;
  // Of the latest row that was measured.
  std::vector<BlockSads> row_sads_;
  // Of each macroblock: by how much its quantizer must fall before it is examined again.
  std::vector<uint8_t> refinement_steps_;
  std::vector<uint8_t> accepted_qps_;
  // The share of the recent pictures in which the macroblock changed, out of 255.
  std::vector<uint8_t> change_rates_;
  // True if the macroblock was static in the previous picture, and has not been marked since.
  std::vector<uint8_t> is_settled_;
};

}  // namespace ronde::h264
