#pragma once

#include <span>

#include "media/h264/macroblock.h"

namespace ronde::h264 {

// The length of a motion vector's components, in samples. The reference picture has a border for it.
inline constexpr int kMaxMotion = 40;

// Finds and makes the inter prediction of one macroblock. Half samples are interpolated on demand: most of a
// composite is static, and a plane of them for the whole picture would cost more than the search.
class MotionSearch {
 public:
  // `reference` is the macroblock at the position of `source`. A vector costs `bit_cost` for each bit of its
  // difference from `predicted_motion`.
  MotionSearch(const MacroblockSamples& source, const PlanePointers& reference, MotionVector predicted_motion,
               int bit_cost);

  // Descends from the best of the predicted vector and `candidates`. The vector of a skipped macroblock is
  // one more candidate, whose luma SAD is `skip_sad`.
  MotionVector FindMotion(MotionVector skip_motion, int skip_sad, std::span<const MotionVector> candidates);
  // Of the vector that `FindMotion` returned, with the luma SAD.
  int GetBestCost() const { return best_cost_; }
  int ComputeVectorCost(MotionVector motion) const;
  void PredictMacroblock(MotionVector motion, MacroblockSamples& prediction);

 private:
  // `x` and `y` are in half samples.
  BlockPointer GetHalfSampleBlock(int x, int y);
  // Returns the two blocks whose mean is the luma prediction. They are the same at a half sample.
  std::array<BlockPointer, 2> GetLumaBlocks(MotionVector motion);
  // Keeps the vector if it is the best so far.
  void TryMotion(MotionVector motion);
  // Moves the best vector while that lowers its cost. Returns the SADs around it; see `ComputeDiamondSads`.
  std::array<int, 4> DescendFullSamples();

  const MacroblockSamples& source_;
  const PlanePointers reference_;
  const MotionVector predicted_motion_;
  const int bit_cost_;
  MotionVector best_motion_;
  int best_cost_;
  // A direct-mapped cache of interpolated blocks. The zero vector, which is never interpolated, marks a free
  // entry.
  std::array<MotionVector, 16> cached_positions_{};
  alignas(32) uint8_t cached_blocks_[16][256];
};

}  // namespace ronde::h264
