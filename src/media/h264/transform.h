#pragma once

#include "media/h264/macroblock.h"

namespace ronde::h264 {

enum class ResidualKind : uint8_t { kInter, kIntra, kIntraDc };

// Transforms and quantizes `source` less `samples`, which hold the prediction, and adds the decoded residual
// to `samples` (sections 8.5.2, 8.5.11 and 8.5.12). An inter macroblock loses the blocks whose few levels
// would cost more than they gain.
void EncodeResidual(const MacroblockSamples& source, int qp, ResidualKind kind, MacroblockSamples& samples,
                    Residual& residual);

}  // namespace ronde::h264
