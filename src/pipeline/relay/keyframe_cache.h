#pragma once

#include <span>
#include <vector>

#include "media/model/frame.h"

namespace ronde {

// A video stream's last keyframe and the frames of the base temporal layer after it, from which a new
// subscriber can reach the live stream. It holds them only while a request for another keyframe could be
// rate-limited.
class KeyframeCache {
 public:
  static constexpr TimeDelta kMaxAge = 1300ms;
  // Covers `kMaxAge` at 15 frames/s.
  static constexpr size_t kMaxFrameCount = 20;
  static constexpr size_t kMaxByteCount = 1 << 20;

  void AddFrame(const FramePointer& frame, Timestamp now);
  void RemoveExpiredFrames(Timestamp now);
  void Clear() { frames_ = std::vector<FramePointer>(); }

  // Returns nothing if the keyframe arrived before `min_keyframe_time`. With `includes_newest_frame`, the
  // frames of upper temporal layers after the last base frame follow.
  std::span<const FramePointer> GetFrames(Timestamp min_keyframe_time, bool includes_newest_frame) const;

 private:
  std::vector<FramePointer> frames_;
  Timestamp keyframe_time_;
  size_t base_frame_count_ = 0;
  size_t byte_count_ = 0;  // Of the base frames.
};

}  // namespace ronde
