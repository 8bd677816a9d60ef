#pragma once

#include "media/h264/macroblock.h"

namespace ronde::h264 {

// The sums of absolute differences (SAD) of the four luma quadrants and of the two chroma planes.
struct alignas(16) BlockSads {
  uint16_t values[8]{};
};

void CopyMacroblock(const PlanePointers& source, const PlanePointers& destination);
void CopyLuma(BlockPointer source, MacroblockSamples& destination);

BlockSads ComputeBlockSads(const PlanePointers& first, const PlanePointers& second);
int ComputeLumaSad(const MacroblockSamples& source, BlockPointer prediction);
// The same for the blocks one sample to the left of `centre`, to its right, above it and below it.
std::array<int, 4> ComputeDiamondSads(const MacroblockSamples& source, BlockPointer centre);
// The same after a Hadamard transform, which predicts the cost of a residual better. Its scale is the SAD's.
int ComputeLumaSatd(const MacroblockSamples& source, const MacroblockSamples& prediction);
int ComputeChromaSad(const MacroblockSamples& source, const MacroblockSamples& prediction);
int ComputeSquaredError(const MacroblockSamples& first, const MacroblockSamples& second);
// The sum of the absolute differences between neighbouring luma samples.
int ComputeActivity(BlockPointer luma);

// Section 8.4.2.2.1: the luma block half a sample to the right of `reference`, below it, or both.
void InterpolateHalfSamples(BlockPointer reference, bool is_right, bool is_below, uint8_t* destination);
void AverageLuma(BlockPointer first, BlockPointer second, MacroblockSamples& destination);
int ComputeAverageLumaSad(const MacroblockSamples& source, BlockPointer first, BlockPointer second);
// Section 8.4.2.2.2. `reference` is the macroblock at the same position.
void PredictChroma(const PlanePointers& reference, MotionVector motion, MacroblockSamples& destination);

}  // namespace ronde::h264
