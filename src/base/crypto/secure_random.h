#pragma once

#include "base/bytes.h"

namespace ronde {

// For keys and nonces. The values are not seeded in simulation, so no behaviour may depend on them.
Bytes GenerateSecureBytes(size_t size);
uint64_t GenerateSecureInteger();

}  // namespace ronde
