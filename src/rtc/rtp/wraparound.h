#pragma once

#include <cstdint>

namespace ronde {

// Returns the integer nearest to `reference` whose low `kBitCount` bits equal those of `value`.
template <int kBitCount>
constexpr int64_t UnwrapNear(uint32_t value, int64_t reference) {
  constexpr int64_t kModulus = int64_t{1} << kBitCount;
  const int64_t forward_distance = (int64_t{value} - reference) & (kModulus - 1);
  return reference + (forward_distance < kModulus / 2 ? forward_distance : forward_distance - kModulus);
}

}  // namespace ronde
