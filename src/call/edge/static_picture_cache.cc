#include "call/edge/static_picture_cache.h"

#include "media/video_codec/still_picture.h"

namespace ronde {
namespace {

// A slow uplink needs about this long for the first frame of a screen.
constexpr TimeDelta kKeyframeTimeout = 1500ms;
// A replay reaches each node in one burst.
constexpr size_t kMaxByteCount = 1 << 20;

// Beyond these, the sender is asked for a keyframe. The frames are decoded in advance at 1.5 times as many,
// and given up at 3 times as many, if the worker has no time for them.
constexpr size_t kMaxUndecodedFrameCount = 1500;
constexpr size_t kMaxUndecodedByteCount = 6 << 20;

}  // namespace

void StaticPictureCache::FrameList::AddFrame(const FramePointer& frame) {
  frames.push_back(frame);
  byte_count += frame->payload.size();
}

bool StaticPictureCache::NeedsKeyframe() const {
  return undecoded_.Exceeds(kMaxUndecodedFrameCount, kMaxUndecodedByteCount);
}

void StaticPictureCache::AddFrame(const FramePointer& frame,
                                  const std::shared_ptr<DecoderMemory::SharedSize>& decoder_memory) {
  request_time_.reset();
  is_still_picture_due_ = false;
  last_position_ = frame->position;
  if (frame->is_keyframe) {
    replay_ = undecoded_ = {};
    if (decoder_memory) encoder_ = std::make_shared<StillPictureEncoder>(decoder_memory);
  }
  if (frame->is_keyframe || !replay_.frames.empty()) replay_.AddFrame(frame);
  if (replay_.Exceeds(kMaxReplayedFrameCount, kMaxByteCount)) replay_ = {};
  if (encoder_) undecoded_.AddFrame(frame);
  if (undecoded_.Exceeds(3 * kMaxUndecodedFrameCount, 3 * kMaxUndecodedByteCount)) {
    undecoded_ = {};
    encoder_.reset();
  }
}

std::optional<std::vector<std::shared_ptr<Frame>>> StaticPictureCache::PollReplay(Timestamp now) {
  if (!request_time_ || now - *request_time_ < kKeyframeTimeout) return std::nullopt;
  request_time_.reset();
  is_still_picture_due_ = encoder_ != nullptr;
  std::vector<std::shared_ptr<Frame>> copies;
  for (const FramePointer& frame : replay_.frames) {
    Frame& copy = *copies.emplace_back(std::make_shared<Frame>(*frame));
    copy.is_replayed = true;
    copy.is_outdated = frame != replay_.frames.back();
    copy.is_delayed = false;
    copy.ingress_time.reset();
  }
  return copies;
}

std::optional<Result<Frame>> StaticPictureCache::PollStillPicture(WorkerPool& worker_pool) {
  if (still_picture_.valid() && still_picture_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  if (is_still_picture_due_ && encoded_position_ == last_position_) {
    is_still_picture_due_ = false;
    return still_picture_.get();
  }
  if (is_still_picture_due_ ||
      undecoded_.Exceeds(kMaxUndecodedFrameCount * 3 / 2, kMaxUndecodedByteCount * 3 / 2))
    SubmitFrames(worker_pool, /*encodes_picture=*/is_still_picture_due_);
  return std::nullopt;
}

void StaticPictureCache::SubmitFrames(WorkerPool& worker_pool, bool encodes_picture) {
  encoded_position_ = encodes_picture ? last_position_ : std::nullopt;
  promise_ = std::make_shared<std::promise<std::optional<Result<Frame>>>>();
  still_picture_ = promise_->get_future();
  worker_pool.SubmitWork({.work =
                              [promise = promise_, encoder = encoder_, encodes_picture,
                               frames = std::exchange(undecoded_, {}).frames] {
                                encoder->DecodeFrames(frames);
                                promise->set_value(encodes_picture ? std::optional(encoder->EncodePicture())
                                                                   : std::nullopt);
                              },
                          .is_background = true});
}

}  // namespace ronde
