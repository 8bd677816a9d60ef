#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace ronde {

// XXH3. The value is the same on every machine and in every release, so it may be stored.
// `seed` is not a second key: short inputs that differ in a few bits collide under seeds that differ
// likewise.
uint64_t ComputeHash(ByteView data, uint64_t seed = 0);

}  // namespace ronde
