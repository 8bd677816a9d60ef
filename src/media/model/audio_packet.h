#pragma once

#include "base/units.h"

namespace ronde {

// Every audio packet between nodes, in a mix and in a recording lasts this long.
using AudioPacketCount = std::chrono::duration<int64_t, std::ratio<1, 50>>;
inline constexpr TimeDelta kAudioPacketDuration = AudioPacketCount(1);

}  // namespace ronde
