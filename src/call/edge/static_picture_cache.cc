#include "call/edge/static_picture_cache.h"

#include "media/video_codec/still_picture.h"

namespace ronde {
namespace {

// A slow uplink needs about this long for the first frame of a screen.
constexpr TimeDelta kKeyframeTimeout = 1500ms;
// A replay reaches each node in one burst.
constexpr size_t kMaxByteCount = 1 << 20;

}  // namespace

void StaticPictureCache::AddFrame(const FramePointer& frame) {
  request_time_.reset();
  is_still_picture_due_ = false;
  last_position_ = frame->position;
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

std::optional<std::vector<std::shared_ptr<Frame>>> StaticPictureCache::PollReplay(Timestamp now) {
  if (!request_time_ || now - *request_time_ < kKeyframeTimeout) return std::nullopt;
  request_time_.reset();
  is_still_picture_due_ = !frames_.empty();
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

std::optional<Result<Frame>> StaticPictureCache::PollStillPicture(WorkerPool& worker_pool) {
  if (!is_still_picture_due_) return std::nullopt;
  if (still_picture_.valid() && still_picture_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  if (std::exchange(encoded_position_, frames_.back()->position) != frames_.back()->position) {
    promise_ = std::make_shared<std::promise<Result<Frame>>>();
    still_picture_ = promise_->get_future();
    worker_pool.SubmitWork(
        {.work = [promise = promise_, frames = frames_] { promise->set_value(EncodeStillPicture(frames)); },
         .is_background = true});
    return std::nullopt;
  }
  is_still_picture_due_ = false;
  return still_picture_.get();
}

}  // namespace ronde
