#pragma once

#include <optional>
#include <vector>

#include "media/h264/macroblock.h"
#include "media/h264/rate_window.h"

namespace ronde::h264 {

// Chooses the quantizer of each macroblock row. Feedback from the frames' sizes steers a base value. A model,
// in which a row's size is its complexity over the quantizer's step, raises it as far as `max_size` requires.
class RateControl {
 public:
  // A row's quantizer exceeds kMaxQp until no macroblock's offset lowers it. At this value, only the DC
  // levels fit.
  static constexpr int kDcOnlyQp = kMaxQp + 5;

  explicit RateControl(int row_count)
      : expected_complexities_{std::vector<int>(row_count), std::vector<int>(row_count)} {}

  void StartFrame(bool is_keyframe, FrameBudget budget);
  // Otherwise a row is expected to be like that of the previous frame of its type.
  void ExpectRow(int row, int complexity) { expected_complexities_[is_keyframe_ ? 1 : 0][row] = complexity; }
  // `size` is that of the frame so far. `complexity` is absent if it is the expected one.
  int StartRow(int row, int size, std::optional<int> complexity);
  void FinishFrame(int size);
  int GetBaseQp() const;

 private:
  double GetSizePerLoad(int size) const;

  double base_qp_ = 28;
  // The bytes per unit of load, which is complexity over step, in the latest frames: inter, then intra.
  double sizes_per_load_[2] = {0.015, 0.06};
  std::vector<int> expected_complexities_[2];

  bool is_keyframe_ = false;
  FrameBudget budget_;
  // By how much the recent rows were more complex than expected, as after a cut.
  double excess_complexity_ = 0;
  double load_ = 0;
  int row_qp_ = 0;
  // The complexity so far, and its product with each row's quantizer.
  double complexity_ = 0;
  double qp_sum_ = 0;
};

}  // namespace ronde::h264
