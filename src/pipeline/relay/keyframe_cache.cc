#include "pipeline/relay/keyframe_cache.h"

namespace ronde {

void KeyframeCache::AddFrame(const FramePointer& frame, Timestamp now) {
  if (frame->is_keyframe && frame->codec != Codec::kOpus) {
    frames_.clear();
    keyframe_time_ = now;
    byte_count_ = 0;
  } else if (frames_.empty() || frame->temporal_layer > 0) {
    return;
  }
  frames_.push_back(frame);
  byte_count_ += frame->payload.size();
  if (byte_count_ > kMaxByteCount || frames_.size() > kMaxFrameCount) Clear();
  RemoveExpiredFrames(now);
}

void KeyframeCache::RemoveExpiredFrames(Timestamp now) {
  if (!frames_.empty() && now - keyframe_time_ > kMaxAge) Clear();
}

std::span<const FramePointer> KeyframeCache::GetFrames(Timestamp min_keyframe_time) const {
  if (keyframe_time_ < min_keyframe_time) return {};
  return frames_;
}

}  // namespace ronde
