#pragma once

#include <functional>
#include <vector>

#include "base/io/timer.h"
#include "media/model/frame.h"

namespace ronde {

// Keeps the frames of upper temporal layers that a consumer has not received since its last frame. A screen
// sends nothing while it is static, so if its last frame were dropped, the consumer would keep an outdated
// picture. If that frame is undecodable for the consumer, only a keyframe can replace the picture.
class DroppedFrameBuffer {
 public:
  // Exceeds the frame interval at 5 frames/s. A shorter time would undo the dropping of temporal layers.
  static constexpr TimeDelta kSilenceTimeout = 250ms;

  // Once the stream is silent, `on_frame` gets the kept frames in order. `on_keyframe_needed` follows while
  // the picture is outdated.
  DroppedFrameBuffer(Scheduler& scheduler, std::function<void(const FramePointer&)> on_frame,
                     std::function<void()> on_keyframe_needed)
      : timer_(scheduler,
               [this, on_frame = std::move(on_frame), on_keyframe_needed = std::move(on_keyframe_needed)] {
                 for (const FramePointer& frame : std::exchange(frames_, {})) on_frame(frame);
                 if (remaining_request_count_ == 0) return;
                 --remaining_request_count_;
                 timer_.StartAfter(kRequestInterval);
                 on_keyframe_needed();
               }) {}

  void AddFrame(const FramePointer& frame) {
    if (frames_.size() < kMaxFrameCount) frames_.push_back(frame);
    timer_.StartAfter(kSilenceTimeout);
  }
  // The picture is outdated from an undecodable frame until the next decodable one.
  void RecordUndecodableFrame() {
    remaining_request_count_ = kMaxRequestCount;
    timer_.StartAfter(kSilenceTimeout);
  }
  void RecordDecodableFrame() { remaining_request_count_ = 0; }
  void Clear() {
    frames_.clear();
    remaining_request_count_ = 0;
  }

 private:
  // Several temporal patterns. Later frames would not be decodable without the earlier ones.
  static constexpr size_t kMaxFrameCount = 16;
  // A request can be lost between two nodes. The publisher repeats one that has arrived.
  static constexpr int kMaxRequestCount = 3;
  static constexpr TimeDelta kRequestInterval = 1s;

  int remaining_request_count_ = 0;
  std::vector<FramePointer> frames_;
  Timer timer_;
};

}  // namespace ronde
