#pragma once

#include "media/h264/macroblock.h"

namespace ronde::h264 {

// Filters the left, top and inner edges of the macroblock at `planes` (section 8.7). `left` and `top` are
// null at the picture's border.
void DeblockMacroblock(const PlanePointers& planes, const MacroblockInfo& info, const MacroblockInfo* left,
                       const MacroblockInfo* top);

}  // namespace ronde::h264
