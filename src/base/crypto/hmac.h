#pragma once

#include <array>

#include "base/bytes.h"

namespace ronde {

std::array<uint8_t, 20> ComputeHmacSha1(ByteView key, ByteView data);
std::array<uint8_t, 32> ComputeHmacSha256(ByteView key, ByteView data);

// The running time depends on the sizes only.
bool AreEqualInConstantTime(ByteView first, ByteView second);

}  // namespace ronde
