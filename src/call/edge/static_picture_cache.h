#pragma once

#include <vector>

#include "media/model/frame.h"

namespace ronde {

// The frames of a screen since its last keyframe. Some senders ignore keyframe requests and send nothing
// while the screen is static, so a new subscriber can get the picture only from here.
class StaticPictureCache {
 public:
  void AddFrame(const FramePointer& frame);
  void RecordKeyframeRequest(Timestamp now) { request_time_ = request_time_.value_or(now); }
  // Once the sender has left a request without any frame for longer than a keyframe takes, this returns
  // copies of the frames, which are marked as replayed.
  std::vector<std::shared_ptr<Frame>> PollReplay(Timestamp now);

 private:
  // Empty from an overflow until the next keyframe.
  std::vector<FramePointer> frames_;
  size_t byte_count_ = 0;
  // Of the first request since the last frame or replay.
  std::optional<Timestamp> request_time_;
};

}  // namespace ronde
