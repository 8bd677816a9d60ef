#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace ronde {

// XXH3. The value is the same on every machine and in every release, so it may be stored.
uint64_t ComputeHash(ByteView data, uint64_t seed = 0);

}  // namespace ronde
