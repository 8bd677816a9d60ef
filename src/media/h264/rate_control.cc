#include "media/h264/rate_control.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "media/h264/macroblock.h"

namespace ronde::h264 {
namespace {

// The share of `max_size` that the model aims for, which leaves room for its error.
constexpr double kMaxSizeShare = 0.93;
// A finer keyframe takes more from the frames after it than it saves them.
constexpr int kKeyframeQpOffset = 4;
// The base value moves by this much for a frame of twice the target size, and falls no faster than the
// second.
constexpr double kQpGain = 0.5;
constexpr double kMaxQpDecrease = 1.2;
// The earlier frames count like this share of `max_size` in the model of the current one.
constexpr double kHistoryWeight = 0.1;

// The divisor of a row's size. It grows more slowly than the quantizer's step, because headers remain.
double GetStep(int qp) { return std::exp2((qp - 4) / 8.0); }

}  // namespace

int RateControl::GetBaseQp() const { return static_cast<int>(std::lround(base_qp_)); }

void RateControl::StartFrame(bool is_keyframe, FrameBudget budget) {
  is_keyframe_ = is_keyframe;
  budget_ = budget;
  excess_complexity_ = load_ = complexity_ = qp_sum_ = 0;
  row_qp_ = kMinQp;
}

double RateControl::GetSizePerLoad(int size) const {
  const double history_size = kHistoryWeight * budget_.max_size + 1;
  return (size + history_size) / (load_ + history_size / sizes_per_load_[is_keyframe_ ? 1 : 0]);
}

int RateControl::StartRow(int row, int size, std::optional<int> complexity) {
  const std::span<int> expected = std::span(expected_complexities_[is_keyframe_ ? 1 : 0]).subspan(row);
  const double row_complexity = complexity.value_or(expected[0]);
  excess_complexity_ += (row_complexity - expected[0] - excess_complexity_) / std::min(row + 1, 4);
  expected[0] = static_cast<int>(row_complexity);
  const double remaining_complexity =
      std::reduce(expected.begin(), expected.end(), 0.0) +
      std::max(0.0, excess_complexity_) * static_cast<double>(expected.size() - 1);
  const double size_at_unit_step = GetSizePerLoad(size) * remaining_complexity;
  const double remaining_size = kMaxSizeShare * budget_.max_size - size;
  // The quantizer falls by at most 1 from row to row, so that no band is visible.
  row_qp_ = std::max({kMinQp, row_qp_ - 1, GetBaseQp() + (is_keyframe_ ? kKeyframeQpOffset : 0)});
  while (row_qp_ < kDcOnlyQp && size_at_unit_step > remaining_size * GetStep(row_qp_)) ++row_qp_;
  load_ += row_complexity / GetStep(row_qp_);
  complexity_ += row_complexity;
  qp_sum_ += row_complexity * row_qp_;
  return row_qp_;
}

void RateControl::FinishFrame(int size) {
  sizes_per_load_[is_keyframe_ ? 1 : 0] = std::clamp(GetSizePerLoad(size), 0.002, 0.5);
  const double used_qp = complexity_ > 0 ? qp_sum_ / complexity_ : base_qp_;
  // Starting at the base value would refine the whole of a coarser keyframe at once.
  if (is_keyframe_) {
    base_qp_ = std::clamp<double>(base_qp_ + (used_qp - kKeyframeQpOffset - base_qp_) / 2, base_qp_, kMaxQp);
    return;
  }
  const double step = kQpGain * std::log2(static_cast<double>(size) / std::max(budget_.target_size, 1));
  base_qp_ = std::clamp<double>(
      base_qp_ + std::max(step, -kMaxQpDecrease) + std::max(0.0, used_qp - GetBaseQp()) / 2, kMinQp, kMaxQp);
}

}  // namespace ronde::h264
