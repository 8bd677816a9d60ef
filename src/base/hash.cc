#include "base/hash.h"

#include <xxhash.h>

namespace ronde {

uint64_t ComputeHash(ByteView data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace ronde
