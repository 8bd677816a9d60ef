#include "media/h264/motion_search.h"

#include <climits>
#include <cstdlib>

#include "media/h264/bit_writer.h"
#include "media/h264/sample_kernels.h"

namespace ronde::h264 {
namespace {

MotionVector CreateVector(int x, int y) { return {static_cast<int16_t>(x), static_cast<int16_t>(y)}; }

// By the magnitude of a component's difference from its prediction.
constexpr auto kDifferenceBitCounts = [] {
  std::array<uint8_t, 8 * kMaxMotion + 1> counts{};
  for (size_t value = 0; value < counts.size(); ++value)
    counts[value] = CountSignedGolombBits(static_cast<int>(value));
  return counts;
}();

}  // namespace

MotionSearch::MotionSearch(const MacroblockSamples& source, const PlanePointers& reference,
                           MotionVector predicted_motion, int bit_cost)
    : source_(source),
      reference_(reference),
      predicted_motion_(predicted_motion),
      bit_cost_(bit_cost),
      best_cost_(INT_MAX) {}

inline BlockPointer MotionSearch::GetHalfSampleBlock(int x, int y) {
  const BlockPointer block{reference_.luma + (y >> 1) * reference_.luma_stride + (x >> 1),
                           reference_.luma_stride};
  if (((x | y) & 1) == 0) return block;
  const int index = (y & 3) * 4 + (x & 3);
  if (cached_positions_[index] != CreateVector(x, y)) {
    cached_positions_[index] = CreateVector(x, y);
    InterpolateHalfSamples(block, (x & 1) != 0, (y & 1) != 0, cached_blocks_[index]);
  }
  return {cached_blocks_[index], 16};
}

// Section 8.4.2.2.1. Of the four half samples around a diagonal position, it takes the two that lie between
// two full samples.
inline std::array<BlockPointer, 2> MotionSearch::GetLumaBlocks(MotionVector motion) {
  const int left = motion.x >> 1;
  const int top = motion.y >> 1;
  const int right = (motion.x + 1) >> 1;
  const int bottom = (motion.y + 1) >> 1;
  if (((left ^ top) & 1) != 0) return {GetHalfSampleBlock(left, top), GetHalfSampleBlock(right, bottom)};
  return {GetHalfSampleBlock(right, top), GetHalfSampleBlock(left, bottom)};
}

int MotionSearch::ComputeVectorCost(MotionVector motion) const {
  return bit_cost_ * (kDifferenceBitCounts[std::abs(motion.x - predicted_motion_.x)] +
                      kDifferenceBitCounts[std::abs(motion.y - predicted_motion_.y)]);
}

bool MotionSearch::TryMotion(int x, int y) {
  if (std::abs(x) > 4 * kMaxMotion || std::abs(y) > 4 * kMaxMotion) return false;
  const MotionVector motion = CreateVector(x, y);
  int cost = ComputeVectorCost(motion);
  if (cost >= best_cost_) return false;
  if (((x | y) & 1) == 0) {
    cost += ComputeLumaSad(source_, GetHalfSampleBlock(x >> 1, y >> 1));
  } else {
    const auto [first, second] = GetLumaBlocks(motion);
    cost += ComputeAverageLumaSad(source_, first, second);
  }
  if (cost >= best_cost_) return false;
  best_cost_ = cost;
  best_motion_ = motion;
  return true;
}

// Moves along each axis in turn, for as long as that lowers the cost.
void MotionSearch::DescendDiamond(int step, int max_move_count) {
  int idle_axis_count = 0;
  for (bool is_horizontal = true; idle_axis_count < 2 && max_move_count > 0; is_horizontal = !is_horizontal) {
    const auto try_step = [&](int distance) {
      return TryMotion(best_motion_.x + (is_horizontal ? distance : 0),
                       best_motion_.y + (is_horizontal ? 0 : distance));
    };
    const int distance = try_step(step) ? step : (try_step(-step) ? -step : 0);
    idle_axis_count = distance == 0 ? idle_axis_count + 1 : 1;
    while (distance != 0 && --max_move_count > 0 && try_step(distance)) {
    }
  }
}

MotionVector MotionSearch::FindMotion(std::span<const MotionVector> candidates) {
  const auto round_vector = [](MotionVector motion) {
    return CreateVector((motion.x + 2) & ~3, (motion.y + 2) & ~3);
  };
  const MotionVector start = round_vector(predicted_motion_);
  TryMotion(start.x, start.y);
  for (const MotionVector candidate : candidates) {
    const MotionVector motion = round_vector(candidate);
    if (motion != start && motion != best_motion_) TryMotion(motion.x, motion.y);
  }
  DescendDiamond(4, 16);
  if (predicted_motion_ == start || !TryMotion(predicted_motion_.x, predicted_motion_.y))
    DescendDiamond(2, 1);
  DescendDiamond(1, 3);
  return best_motion_;
}

void MotionSearch::PredictMacroblock(MotionVector motion, MacroblockSamples& prediction) {
  const auto [first, second] = GetLumaBlocks(motion);
  AverageLuma(first, second, prediction);
  PredictChroma(reference_, motion, prediction);
}

}  // namespace ronde::h264
