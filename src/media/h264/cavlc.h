#pragma once

#include "media/h264/bit_writer.h"
#include "media/h264/macroblock.h"

namespace ronde::h264 {

// The number of levels in each block of a macroblock, which selects the codes of its neighbours.
using LevelCounts = std::array<uint8_t, kBlockCount>;

// Writes residual() with CAVLC (sections 7.3.5.3 and 9.2) for the coded_block_pattern `pattern`, and fills in
// `counts`. `left` and `top` are null for a neighbour outside the slice.
void WriteResidual(BitWriter& writer, const Residual& residual, bool is_intra, int pattern,
                   const LevelCounts* left, const LevelCounts* top, LevelCounts& counts);

}  // namespace ronde::h264
