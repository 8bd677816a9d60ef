#pragma once

#include <optional>

#include "media/frame.h"

namespace ronde {

struct CachedKeyframe {
  FramePointer frame;
  Timestamp arrival_time;
  // Of the newest frame of the base temporal layer. Unless that is `frame`, the live frames do not follow it.
  FramePosition newest_position;
};

// A video stream's last keyframe, which gives a new subscriber its first picture. It is held only while a
// request for another keyframe could be rate-limited. The frames after it are not cached, because replaying
// them breaks the bound on the forwarding delay (journal/keyframe_cache.md).
class KeyframeCache {
 public:
  static constexpr TimeDelta kMaxAge = 1300ms;

  void AddFrame(const FramePointer& frame, Timestamp now);
  void RemoveExpiredFrames(Timestamp now);
  void Clear() { keyframe_.reset(); }

  // Returns nothing if the keyframe arrived before `min_arrival_time`.
  std::optional<CachedKeyframe> FindKeyframe(Timestamp min_arrival_time) const;

 private:
  std::optional<CachedKeyframe> keyframe_;
};

}  // namespace ronde
