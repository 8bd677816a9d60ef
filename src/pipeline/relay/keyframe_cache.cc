#include "pipeline/relay/keyframe_cache.h"

#include "media/model/frame_dependencies.h"

namespace ronde {
namespace {

// Two patterns of three temporal layers.
constexpr size_t kMaxUpperFrameCount = 8;

}  // namespace

void KeyframeCache::AddFrame(const FramePointer& frame, Timestamp now) {
  if (IsStillPicture(*frame)) return;
  if (frame->is_keyframe && frame->codec != Codec::kOpus) {
    base_frame_count_ = 0;
    keyframe_time_ = now;
    byte_count_ = 0;
  } else if (frames_.empty()) {
    return;
  } else if (frame->temporal_layer > 0) {
    if (frames_.size() < base_frame_count_ + kMaxUpperFrameCount) frames_.push_back(frame);
    return;
  }
  frames_.resize(base_frame_count_++);
  frames_.push_back(frame);
  byte_count_ += frame->payload.size();
  if (byte_count_ > kMaxByteCount || frames_.size() > kMaxFrameCount) Clear();
  RemoveExpiredFrames(now);
}

void KeyframeCache::RemoveExpiredFrames(Timestamp now) {
  if (!frames_.empty() && now - keyframe_time_ > kMaxAge) Clear();
}

std::span<const FramePointer> KeyframeCache::GetFrames(Timestamp min_keyframe_time,
                                                       bool includes_newest_frame) const {
  if (frames_.empty() || keyframe_time_ < min_keyframe_time) return {};
  return std::span(frames_).first(includes_newest_frame ? frames_.size() : base_frame_count_);
}

}  // namespace ronde
