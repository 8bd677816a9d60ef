#include "pipeline/forwarding/stream_switcher.h"

#include <algorithm>

#include "pipeline/relay/keyframe_cache.h"

namespace ronde {
namespace {

// Frames of two layers whose capture times differ by less than this show the same picture.
constexpr TimeDelta kSamePictureMargin = 4ms;
// The longest wait for a keyframe that has partly arrived. A longer one is a visible freeze.
constexpr TimeDelta kMaxHoldTime = 250ms;
// The same between two renditions. The current one stops soon after its last viewer chooses another, so its
// last frame waits this long, and a composite's frames must leave at most 200 ms apart.
constexpr TimeDelta kMaxRenditionHoldTime = 100ms;
// A stream that lags further behind the current one is not switched to.
constexpr TimeDelta kMaxLag = 1s;
// The same for a screen, whose large layer needs about a second for a keyframe at its full rate.
constexpr TimeDelta kMaxScreenLag = 2500ms;
// A requested keyframe can be lost between two nodes. The publisher merges a repetition with a request that
// it has deferred, so a shorter interval only costs messages.
constexpr TimeDelta kKeyframeRetryInterval = 400ms;
constexpr TimeDelta kReplayInterval = 1ms;
// A `publish_time` further in the future precedes a backward step of the cluster clock, so its age is
// unknown.
constexpr TimeDelta kMaxPublishTimeLead = 1s;

bool HasLayer(uint8_t layer_mask, std::optional<int> layer_index) {
  return layer_index && (layer_mask >> *layer_index & 1) != 0;
}

FramePosition AddMargin(FramePosition position, TimeDelta margin) {
  return {position.generation, position.capture_time + margin};
}

}  // namespace

StreamSwitcher::StreamSwitcher(Scheduler& scheduler, StreamRouter& router,
                               std::optional<FramePosition> last_position,
                               std::function<void(const FramePointer&)> on_frame)
    : scheduler_(scheduler),
      router_(router),
      on_frame_(std::move(on_frame)),
      last_position_(last_position),
      hold_timer_(scheduler, [this] { ReleaseHeldFrames(); }) {}

size_t StreamSwitcher::SetTarget(const StreamTarget& target, size_t max_replay_size, TimeDelta max_replay_age,
                                 size_t* replay_allowance) {
  if (target.can_be_static && !dropped_frames_) {
    dropped_frames_ = std::make_unique<DroppedFrameBuffer>(
        scheduler_, std::bind_front(&StreamSwitcher::DeliverDecodableFrame, this),
        [this] { RequestKeyframe(); });
  }
  const StreamId stream_id = target.location.stream_id;
  const auto is_same_stream = [stream_id](const std::optional<Input>& input) {
    return input && input->target.location.stream_id == stream_id;
  };
  if (is_same_stream(current_) && pending_) {
    pending_.reset();
    ReleaseHeldFrames();
  }
  std::optional<Input>& input = is_same_stream(current_) ? current_ : pending_;
  if (is_same_stream(input)) {
    const bool has_moved = input->target.location != target.location;
    input->target = target;
    if (!has_moved) return 0;
    input->subscription->UpdateLocation(target.location);
    // Another subscriber of this node has moved the stream, and its keyframe has arrived.
    if (is_same_stream(current_) && last_epoch_ == target.location.epoch) return 0;
  } else {
    has_missed_keyframe_ = false;
    pending_lag_ = {};
    newest_arrival_time_.reset();
    input =
        Input{target, router_.Subscribe(target.location, {[this, stream_id](const FramePointer& frame) {
                                                            HandleFrame(stream_id, frame);
                                                          },
                                                          prefetched_state_, rate_observer_, is_decoder_})};
  }
  if (last_position_) input->subscription->ReportPosition(*last_position_);
  if (is_decoder_ && !current_ && StartFromReplay()) return 0;
  if (const size_t replay_size =
          current_ ? 0 : ReplayCachedFrames(max_replay_size, max_replay_age, replay_allowance))
    return replay_size;
  input->subscription->RequestKeyframe();
  keyframe_retry_time_ = scheduler_.GetNow() + kKeyframeRetryInterval;
  return 0;
}

size_t StreamSwitcher::ReplayCachedFrames(size_t max_size, TimeDelta max_age, size_t* allowance) {
  const std::span<const FramePointer> frames = pending_->subscription->GetCachedFrames(
      std::min(max_age, KeyframeCache::kMaxAge), /*includes_newest_frame=*/pending_->target.can_be_static);
  size_t size = 0;
  for (const FramePointer& frame : frames) size += frame->payload.size();
  if (size == 0 || size > max_size || !CanStartAt(*frames.front()) ||
      (keyframe_filter_ && !keyframe_filter_(*frames.front()))) {
    return 0;
  }
  if (frames.size() > kShortReplayFrameCount) {
    const size_t excess_count = frames.size() - kShortReplayFrameCount;
    if (allowance == nullptr || *allowance < excess_count) return 0;
    *allowance -= excess_count;
  }
  current_ = std::exchange(pending_, std::nullopt);
  current_epoch_ = frames.front()->epoch;
  newest_position_ = frames.back()->position;
  CaptureTime replay_time = newest_position_.capture_time - kReplayInterval * std::ssize(frames);
  for (const FramePointer& frame : frames) {
    replay_time += kReplayInterval;
    replay_shift_ = std::max(replay_time - frame->position.capture_time, TimeDelta());
    DeliverFrame(frame);
  }
  return size;
}

bool StreamSwitcher::StartFromReplay() {
  const std::vector<FramePointer> frames = pending_->subscription->CreateReplay();
  if (frames.empty() || !CanStartAt(*frames.front())) return false;
  const StreamId stream_id = pending_->target.location.stream_id;
  for (const FramePointer& frame : frames) HandleFrame(stream_id, frame);
  return true;
}

void StreamSwitcher::Stop() {
  current_.reset();
  pending_.reset();
  held_frames_.clear();
  hold_timer_.Stop();
  if (dropped_frames_) dropped_frames_->Clear();
}

void StreamSwitcher::RequestKeyframe() {
  if (const std::optional<Input>& input = pending_ ? pending_ : current_)
    input->subscription->RequestKeyframe();
}

void StreamSwitcher::RequestRepetition() {
  needs_repetition_ = true;
  RequestKeyframe();
}

SourceState StreamSwitcher::GetSourceState() const {
  const std::optional<Input>& input = current_ ? current_ : pending_;
  return input ? input->subscription->GetSourceState() : SourceState();
}

bool StreamSwitcher::IsRateReduced(StreamId stream_id) const {
  return std::ranges::any_of(std::array{&current_, &pending_}, [&](const std::optional<Input>* input) {
    return *input && (*input)->target.location.stream_id == stream_id &&
           (*input)->subscription->GetSourceState().is_rate_reduced;
  });
}

void StreamSwitcher::AdvancePosition(FramePosition position) {
  if (!IsAfterLastPosition(position, {})) return;
  last_position_ = position;
  if (current_) current_->subscription->ReportPosition(position);
  if (pending_) pending_->subscription->ReportPosition(position);
}

bool StreamSwitcher::IsAfterLastPosition(FramePosition position, TimeDelta margin) const {
  return !last_position_ || position > AddMargin(*last_position_, margin);
}

// A replay's `publish_time` is in the past, unless the cluster clock has stepped back.
bool StreamSwitcher::PrecedesAdmission(const Frame& keyframe) const {
  if (!keyframe.is_outdated || admission_time_ == Timestamp::min()) return false;
  const WallTime wall_time = scheduler_.GetWallTime();
  const TimeDelta age = wall_time - keyframe.publish_time.value_or(wall_time);
  return age <= 0us || scheduler_.GetNow() - age < admission_time_;
}

// The age is measured on the cluster clock, so that a step of that clock affects only the frames in flight.
bool StreamSwitcher::CanStartAt(const Frame& keyframe) const {
  const WallTime wall_time = scheduler_.GetWallTime();
  const TimeDelta age = wall_time - keyframe.publish_time.value_or(wall_time);
  if (age < -kMaxPublishTimeLead && min_publish_time_ != Timestamp::min()) return false;
  if (PrecedesAdmission(keyframe)) return false;
  return decodability_.CanStartAt(keyframe) && IsAfterLastPosition(keyframe.position, kSamePictureMargin) &&
         scheduler_.GetNow() - age >= min_publish_time_;
}

void StreamSwitcher::HandleFrame(StreamId stream_id, const FramePointer& frame) {
  // Asking for a keyframe would only cause the next replay.
  if (frame->is_replayed && !IsAfterLastPosition(frame->position, {})) return;
  // Likewise. A still picture follows the replay.
  if (frame->is_keyframe) skips_replay_ = PrecedesAdmission(*frame);
  if (skips_replay_ && frame->is_replayed) return;
  // The current stream already shows that picture, and its next frame would not be decodable after it.
  if (IsStillPicture(*frame) && current_ && decodability_.HasReference() && !needs_repetition_) return;
  pending_ && pending_->target.location.stream_id == stream_id ? HandlePendingFrame(frame)
                                                               : HandleCurrentFrame(frame);
}

// A sender emits a picture's small layer first, so the keyframe of a larger layer arrives after the
// current layer's frame of the same picture, and would be out of order. While such a keyframe is
// expected, the newest frame waits for the next one, or for the keyframe once that has partly arrived.
// If the pending stream lags by whole pictures, that many more frames wait.
void StreamSwitcher::HandleCurrentFrame(const FramePointer& frame) {
  newest_position_ = frame->position;
  if (!pending_) return DeliverFrame(frame);
  newest_arrival_time_ = scheduler_.GetNow();
  const std::optional<int> layer_index = pending_->target.layer_index;
  const bool is_keyframe_incoming = HasLayer(frame->incoming_keyframe_layers, layer_index);
  if (!is_keyframe_incoming && !has_missed_keyframe_ && layer_index &&
      !HasLayer(frame->requested_keyframe_layers, layer_index)) {
    ReleaseHeldFrames();
    return DeliverFrame(frame);
  }
  if (!is_keyframe_incoming) ReleaseHeldFrames(AddMargin(frame->position, -pending_lag_));
  held_frames_.push_back(frame);
  const TimeDelta hold_time =
      layer_index || current_->target.layer_index ? kMaxHoldTime : kMaxRenditionHoldTime;
  if (!hold_timer_.IsRunning()) hold_timer_.StartAfter(hold_time + pending_lag_);
}

void StreamSwitcher::UpdatePendingLag(const Frame& frame) {
  if (!current_ || frame.position.generation != newest_position_.generation) return;
  TimeDelta lag = newest_position_.capture_time - frame.position.capture_time;
  const bool is_screen = pending_->target.can_be_static;
  // A screen's pictures are so far apart that a late keyframe can still be of the newest one.
  if (is_screen && frame.is_keyframe && newest_arrival_time_)
    lag += scheduler_.GetNow() - *newest_arrival_time_;
  pending_lag_ = std::max(pending_lag_, std::min(lag, is_screen ? kMaxScreenLag : kMaxLag));
}

void StreamSwitcher::HandlePendingFrame(const FramePointer& frame) {
  UpdatePendingLag(*frame);
  if (!decodability_.CanStartAt(*frame)) {
    if (scheduler_.GetNow() < keyframe_retry_time_) return;
    keyframe_retry_time_ = scheduler_.GetNow() + kKeyframeRetryInterval;
    return pending_->subscription->RequestKeyframe();
  }
  if (!CanStartAt(*frame) || (keyframe_filter_ && !keyframe_filter_(*frame))) {
    has_missed_keyframe_ = true;
    pending_->subscription->RequestKeyframe();
    return;
  }
  if (!keyframe_filter_) ReleaseHeldFrames(frame->position);
  held_frames_.clear();
  current_ = std::exchange(pending_, std::nullopt);
  current_epoch_ = frame->epoch;
  DeliverFrame(frame);
}

void StreamSwitcher::DeliverFrame(const FramePointer& frame) {
  const bool is_dropped = frame->temporal_layer > current_->target.max_temporal_layer;
  if (dropped_frames_) is_dropped ? dropped_frames_->AddFrame(frame) : dropped_frames_->Clear();
  if (!is_dropped) DeliverDecodableFrame(frame);
}

void StreamSwitcher::DeliverDecodableFrame(const FramePointer& frame) {
  if (!IsAfterLastPosition(frame->position, {}) || !decodability_.IsDecodable(*frame)) {
    // If this is the last frame of a static screen, only a still picture can replace it.
    needs_repetition_ |= IsAfterLastPosition(frame->position, {});
    // An upper temporal layer recovers by itself at its next sync frame. A still picture follows a replay.
    if (frame->temporal_layer == 0 && !pending_ && (!frame->is_replayed || decodability_.HasReference()))
      current_->subscription->RequestKeyframe();
    // That of a static screen may never come.
    if (dropped_frames_ && current_->target.can_be_static && frame->temporal_layer > 0 &&
        !frame->is_replayed && IsAfterLastPosition(frame->position, {}))
      dropped_frames_->RecordUndecodableFrame();
    return;
  }
  if (frame->is_keyframe && keyframe_filter_ && frame->epoch != current_epoch_) {
    if (!keyframe_filter_(*frame)) return current_->subscription->RequestKeyframe();
    current_epoch_ = frame->epoch;
  }
  if (dropped_frames_) dropped_frames_->RecordDecodableFrame();
  decodability_.AcceptFrame(*frame);
  last_position_ = frame->position;
  last_epoch_ = frame->epoch;
  needs_repetition_ = false;
  on_frame_(frame);
}

void StreamSwitcher::ReleaseHeldFrames(std::optional<FramePosition> end_position) {
  hold_timer_.Stop();
  for (; !held_frames_.empty(); held_frames_.pop_front()) {
    if (end_position && AddMargin(held_frames_.front()->position, kSamePictureMargin) >= *end_position)
      return;
    DeliverFrame(held_frames_.front());
  }
}

}  // namespace ronde
