#pragma once

#include <span>

#include "media/model/frame.h"

namespace ronde {

// Sees each newly encoded packet of a mix with the packets in it, and may pad it. Null outside of load tests.
using MixObserver = void (*)(std::span<const FramePointer> inputs, Frame& mix);

}  // namespace ronde
