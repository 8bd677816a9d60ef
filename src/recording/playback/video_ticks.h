#pragma once

#include <chrono>

namespace ronde {

// Playback puts each frame on a tick of the composite's frame rate. Tools that assume a constant rate, as
// ffmpeg does, otherwise round two jittered frames to one timestamp.
using VideoTicks = std::chrono::duration<int64_t, std::ratio<1, 30>>;

// Half-open.
struct TickRange {
  VideoTicks begin{};
  VideoTicks end{};
};

}  // namespace ronde
