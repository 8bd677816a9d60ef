#pragma once

#include "media/h264/bit_writer.h"

namespace ronde::h264 {

// The context of a chroma DC block.
inline constexpr int kChromaDcContext = -1;

// Writes residual_block_cavlc (sections 7.3.5.3.2 and 9.2) for `level_count` levels, and returns how many are
// not zero: those with a bit in `mask`. `context` is the standard's nC.
int WriteResidualBlock(BitWriter& writer, const int16_t* levels, uint32_t mask, int level_count, int context);
// The same for a block without levels that is not a chroma DC block.
inline void WriteEmptyBlock(BitWriter& writer, int context) {
  constexpr uint8_t kValues[] = {1, 3, 15, 15, 3, 3, 3, 3, 3};
  constexpr uint8_t kLengths[] = {1, 2, 4, 4, 6, 6, 6, 6, 6};
  writer.WriteBits(kValues[context / 2], kLengths[context / 2]);
}

}  // namespace ronde::h264
