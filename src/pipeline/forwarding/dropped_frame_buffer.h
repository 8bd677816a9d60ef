#pragma once

#include <functional>
#include <vector>

#include "base/io/timer.h"
#include "media/model/frame.h"

namespace ronde {

// Keeps the frames of upper temporal layers that a consumer has not received since its last frame. A screen
// sends nothing while it is static, so if its last frame were dropped, the consumer would keep an outdated
// picture.
class DroppedFrameBuffer {
 public:
  // Exceeds the frame interval at 5 frames/s. A shorter time would undo the dropping of temporal layers.
  static constexpr TimeDelta kSilenceTimeout = 250ms;

  // `on_frame` gets the kept frames in order once the stream is silent.
  DroppedFrameBuffer(Scheduler& scheduler, std::function<void(const FramePointer&)> on_frame)
      : timer_(scheduler, [this, on_frame = std::move(on_frame)] {
          for (const FramePointer& frame : std::exchange(frames_, {})) on_frame(frame);
        }) {}

  void AddFrame(const FramePointer& frame) {
    if (frames_.size() < kMaxFrameCount) frames_.push_back(frame);
    timer_.StartAfter(kSilenceTimeout);
  }
  void Clear() { frames_.clear(); }

 private:
  // Several temporal patterns. Later frames would not be decodable without the earlier ones.
  static constexpr size_t kMaxFrameCount = 16;

  std::vector<FramePointer> frames_;
  Timer timer_;
};

}  // namespace ronde
