#include "media/h264/motion_search.h"

#include <algorithm>
#include <climits>
#include <cstdlib>

#include "media/h264/bit_writer.h"
#include "media/h264/sample_kernels.h"

namespace ronde::h264 {
namespace {

constexpr int kMaxMoveCount = 16;
constexpr int kSkipBitCount = 2;

// Returns the position of the least value of a parabola through three SADs that are one sample apart, in
// quarter samples from -2 to 2. It replaces a search that interpolated twice as many blocks.
int FitMinimum(int before, int centre, int after) {
  const int curvature = std::max(before + after - 2 * centre, 1);
  return std::clamp((4 * (before - after) + 5 * curvature) / (2 * curvature), 0, 4) - 2;
}

MotionVector CreateVector(int x, int y) { return {static_cast<int16_t>(x), static_cast<int16_t>(y)}; }

bool IsInRange(MotionVector motion) {
  return std::max(std::abs(motion.x), std::abs(motion.y)) <= 4 * kMaxMotion;
}

// By the magnitude of a component's difference from its prediction.
constexpr auto kDifferenceBitCounts = [] {
  std::array<uint8_t, 8 * kMaxMotion + 5> counts{};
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

void MotionSearch::TryMotion(MotionVector motion) {
  if (!IsInRange(motion)) return;
  int cost = ComputeVectorCost(motion);
  if (cost >= best_cost_) return;
  if (((motion.x | motion.y) & 1) == 0) {
    cost += ComputeLumaSad(source_, GetHalfSampleBlock(motion.x >> 1, motion.y >> 1));
  } else {
    const auto [first, second] = GetLumaBlocks(motion);
    cost += ComputeAverageLumaSad(source_, first, second);
  }
  best_motion_ = cost < best_cost_ ? motion : best_motion_;
  best_cost_ = std::min(cost, best_cost_);
}

std::array<int, 4> MotionSearch::DescendFullSamples() {
  constexpr MotionVector kSteps[] = {{-4, 0}, {4, 0}, {0, -4}, {0, 4}};
  for (int move_count = 0;; ++move_count) {
    const MotionVector centre = best_motion_;
    const auto get_neighbour = [&](int index) {
      return CreateVector(centre.x + kSteps[index].x, centre.y + kSteps[index].y);
    };
    const std::array<int, 4> sads =
        ComputeDiamondSads(source_, GetHalfSampleBlock(centre.x >> 1, centre.y >> 1));
    // A key is a cost above the index of its step, so that the least needs no branch.
    int best_key = INT_MAX;
    for (int index = 0; index < 4; ++index)
      best_key = std::min(best_key, (sads[index] + ComputeVectorCost(get_neighbour(index))) * 4 + index);
    const MotionVector motion = get_neighbour(best_key % 4);
    if (best_key / 4 >= best_cost_ || move_count == kMaxMoveCount || !IsInRange(motion)) return sads;
    best_cost_ = best_key / 4;
    best_motion_ = motion;
  }
}

MotionVector MotionSearch::FindMotion(MotionVector skip_motion, int skip_sad,
                                      std::span<const MotionVector> candidates) {
  const auto round_vector = [](MotionVector motion) {
    return CreateVector((motion.x + 2) & ~3, (motion.y + 2) & ~3);
  };
  const MotionVector start = round_vector(predicted_motion_);
  TryMotion(start);
  for (const MotionVector candidate : candidates) {
    const MotionVector motion = round_vector(candidate);
    if (motion != start && motion != best_motion_) TryMotion(motion);
  }
  const auto [left, right, above, below] = DescendFullSamples();
  const MotionVector centre = best_motion_;
  const int centre_sad = best_cost_ - ComputeVectorCost(centre);
  if (const int cost = skip_sad + kSkipBitCount * bit_cost_; cost < best_cost_) {
    best_cost_ = cost;
    best_motion_ = skip_motion;
  }
  const MotionVector fitted = CreateVector(centre.x + FitMinimum(left, centre_sad, right),
                                           centre.y + FitMinimum(above, centre_sad, below));
  if (fitted != centre && fitted != skip_motion) TryMotion(fitted);
  if (predicted_motion_ != start && predicted_motion_ != skip_motion && predicted_motion_ != fitted)
    TryMotion(predicted_motion_);
  // Along a diagonal edge, each axis alone explains the whole shift.
  if (fitted.x != centre.x && fitted.y != centre.y) {
    TryMotion({fitted.x, centre.y});
    TryMotion({centre.x, fitted.y});
  }
  return best_motion_;
}

void MotionSearch::PredictMacroblock(MotionVector motion, MacroblockSamples& prediction) {
  const auto [first, second] = GetLumaBlocks(motion);
  AverageLuma(first, second, prediction);
  PredictChroma(reference_, motion, prediction);
}

}  // namespace ronde::h264
