#include "call/edge/static_picture_cache.h"

namespace ronde {
namespace {

// A slow uplink needs about this long for the first frame of a screen.
constexpr TimeDelta kKeyframeTimeout = 1500ms;
// A replay reaches each node in one burst.
constexpr size_t kMaxByteCount = 1 << 20;

}  // namespace

void StaticPictureCache::AddFrame(const FramePointer& frame) {
  request_time_.reset();
  if (frame->is_keyframe) {
    frames_.clear();
    byte_count_ = 0;
  } else if (frames_.empty()) {
    return;
  }
  frames_.push_back(frame);
  byte_count_ += frame->payload.size();
  if (byte_count_ > kMaxByteCount || frames_.size() > kMaxReplayedFrameCount) frames_ = {};
}

std::vector<std::shared_ptr<Frame>> StaticPictureCache::PollReplay(Timestamp now) {
  if (!request_time_ || now - *request_time_ < kKeyframeTimeout) return {};
  request_time_.reset();
  std::vector<std::shared_ptr<Frame>> copies;
  for (const FramePointer& frame : frames_) {
    Frame& copy = *copies.emplace_back(std::make_shared<Frame>(*frame));
    copy.is_replayed = true;
    copy.is_outdated = frame != frames_.back();
    copy.is_delayed = false;
    copy.ingress_time.reset();
  }
  return copies;
}

}  // namespace ronde
