#include "relay/keyframe_cache.h"

namespace ronde {

void KeyframeCache::AddFrame(const FramePointer& frame, Timestamp now) {
  if (frame->is_keyframe && frame->codec != Codec::kOpus) keyframe_ = {frame, now};
  if (keyframe_ && frame->temporal_layer == 0) keyframe_->newest_position = frame->position;
  RemoveExpiredFrames(now);
}

void KeyframeCache::RemoveExpiredFrames(Timestamp now) {
  if (keyframe_ && now - keyframe_->arrival_time > kMaxAge) Clear();
}

std::optional<CachedKeyframe> KeyframeCache::FindKeyframe(Timestamp min_arrival_time) const {
  return keyframe_ && keyframe_->arrival_time >= min_arrival_time ? keyframe_ : std::nullopt;
}

}  // namespace ronde
