#include "pipeline/encoding/transcoder.h"

#include "pipeline/encoding/source_input.h"

namespace ronde {
namespace {

// Absorbs the burst that follows 400 ms of jitter. Beyond it, the oldest picture is dropped.
constexpr size_t kMaxQueuedPictures = 12;
// The encoder works such a burst off sooner, so a queue that lasts this long means that it is too slow.
constexpr TimeDelta kMaxBacklogDuration = 1s;
// A source that has been silent for this long, such as a static screen, may not send again by itself.
constexpr TimeDelta kStaticSourceTimeout = 500ms;
// Some screens ignore keyframe requests. A slow uplink needs about this long for an answer.
constexpr TimeDelta kSourceKeyframeTimeout = 1500ms;
constexpr TimeDelta kRepetitionPollInterval = 50ms;
constexpr TimeDelta kMaxKeyframeInputDelay = 100ms;

}  // namespace

Transcoder::Transcoder(const RenditionEnvironment& environment, RenditionOutput& output)
    : environment_(environment),
      output_(output),
      format_(output.GetKey().GetFormat()),
      last_input_time_(environment.scheduler.GetNow()),
      skipped_picture_timer_(environment.scheduler,
                             [this] {
                               if (skipped_picture_) QueuePicture(*skipped_picture_);
                             }),
      static_source_timer_(
          environment.scheduler,
          [this] {
            if (!reader_ || !output_.NeedsKeyframe()) return;
            reader_->RequestKeyframe();
            // A viewer may have seen the repetitions that were announced before this request.
            if (const auto announced = reader_->GetSourceState().static_picture;
                announced && !replay_timer_.IsRunning())
              repetition_position_ = announced->repetition_position;
            replay_timer_.StartNoLaterThan(environment_.scheduler.GetNow() + kSourceKeyframeTimeout);
          }),
      replay_timer_(environment.scheduler, [this] { ReplayLastPicture(); }),
      repetition_timer_(environment.scheduler, [this] { RepeatLastPicture(); }) {
  output.SetCallbacks(
      {.on_ready = [this] { EncodeQueuedPictures(); },
       .on_keyframe_request =
           [this] { static_source_timer_.StartAt(last_input_time_ + kStaticSourceTimeout); }});
}

void Transcoder::SetContent(const StartRenditionRequest& request) {
  if (request.tiles.empty()) {
    queue_.clear();
    skipped_picture_.reset();
    last_picture_.reset();
    output_.ClearCache();
    return reader_.reset();
  }
  const VideoSource& source = request.tiles.front();
  if (!reader_) {
    reader_ = environment_.backend.create_reader(source.id, std::bind_front(&Transcoder::HandleFrame, this));
  }
  reader_->SetTarget(SelectInputLayer(source, format_.height, format_.frame_rate));
}

// The keyframe of a moving screen takes 250 ms on its sender's uplink, and one of the rendition as long on a
// phone's downlink. In the same picture, they would add up to a freeze for the viewers that are playing.
bool Transcoder::IsDelayedScreenKeyframe(const Frame& frame) const {
  const TimeDelta capture_interval = frame.position.capture_time - last_capture_time_;
  const TimeDelta arrival_interval = environment_.scheduler.GetNow() - last_input_time_;
  return frame.is_keyframe && output_.GetKey().source.kind == SourceKind::kScreen &&
         capture_interval < kStaticSourceTimeout &&
         arrival_interval - capture_interval > kMaxKeyframeInputDelay;
}

void Transcoder::HandleFrame(const Frame& frame, const ImagePointer& image) {
  const bool defers_keyframe = IsDelayedScreenKeyframe(frame);
  last_capture_time_ = frame.position.capture_time;
  last_input_time_ = environment_.scheduler.GetNow();
  has_input_ = true;
  replay_timer_.Stop();
  repetition_timer_.Stop();
  const bool is_screen = output_.GetKey().source.kind == SourceKind::kScreen;
  // Without the lease this picture is lost, and a screen may send no other.
  if (output_.IsWriting() && (is_screen || output_.NeedsKeyframe()))
    static_source_timer_.StartAfter(kStaticSourceTimeout);
  if (!output_.IsWriting()) return;
  const bool is_new = frame.position > predecessor_position_;
  const bool is_admitted = is_new && AdmitPosition(frame.position);
  if (!is_admitted && !is_screen) return;
  const std::optional<TimeDelta> capture_time = ReadSourceCaptureTime(frame);
  if (!capture_time) return environment_.counters.Increment("encoding_corrupt_input_frames");
  Picture picture{frame.position,
                  {.capture_time = *capture_time},
                  {.tiles = {{.cell = {0, 0, format_.width, format_.height}, .image = image}}},
                  frame.publish_time,
                  defers_keyframe};
  if (is_admitted) return QueuePicture(std::move(picture));
  if (!is_new) {
    last_picture_ = std::move(picture);
    return;
  }
  skipped_picture_ = std::move(picture);
  skipped_picture_timer_.StartAfter(TimeDelta(2s) / format_.frame_rate);
}

void Transcoder::QueuePicture(Picture picture) {
  skipped_picture_.reset();
  if (output_.IsEncoderSuspended()) return;
  const Timestamp now = environment_.scheduler.GetNow();
  if (queue_.empty()) backlog_start_time_ = now;
  if (now - backlog_start_time_ > kMaxBacklogDuration) output_.AddMissedPictures(1);
  if (queue_.size() == kMaxQueuedPictures) {
    queue_.pop_front();
    environment_.counters.Increment("encoding_pictures_skipped");
  }
  if (output_.GetKey().source.kind == SourceKind::kScreen && !picture.is_replayed) last_picture_ = picture;
  queue_.push_back(std::move(picture));
  EncodeQueuedPictures();
}

bool Transcoder::CanReplay() const {
  return last_picture_ && last_picture_->position > reader_->GetSourceState().withdrawn_position;
}

void Transcoder::ReplayLastPicture() {
  if (!CanReplay() || !output_.HasKeyframeRequest()) return;
  Picture picture = *last_picture_;
  picture.is_replayed = true;
  QueuePicture(std::move(picture));
  repetition_deadline_ = environment_.scheduler.GetNow() + kSourceKeyframeTimeout;
  RepeatLastPicture();
}

void Transcoder::RepeatLastPicture() {
  if (!CanReplay()) return;
  const std::optional<StaticPicture> announced = reader_->GetSourceState().static_picture;
  if (!announced || announced->frame_position != last_picture_->position ||
      announced->repetition_position <= repetition_position_) {
    if (environment_.scheduler.GetNow() < repetition_deadline_)
      repetition_timer_.StartAfter(kRepetitionPollInterval);
    return;
  }
  Picture picture = *last_picture_;
  repetition_position_ = picture.position = announced->repetition_position;
  picture.source_publish_time.reset();
  picture.is_replayed = picture.is_still = true;
  QueuePicture(std::move(picture));
}

// Follows a grid of output intervals, so that jitter in the capture times does not lower the rate.
bool Transcoder::AdmitPosition(FramePosition position) {
  const TimeDelta interval = TimeDelta(1s) / format_.frame_rate;
  if (next_position_ && position.generation < next_position_->generation) return false;
  if (next_position_ && next_position_->generation == position.generation) {
    const TimeDelta lead = position.capture_time - next_position_->capture_time;
    if (lead < -interval / 4) return false;
    if (lead < interval * 3 / 4) position = *next_position_;
  }
  next_position_ = {position.generation, position.capture_time + interval};
  return true;
}

void Transcoder::EncodeQueuedPictures() {
  for (; !queue_.empty() && output_.IsReady(); queue_.pop_front()) output_.EncodePicture(queue_.front());
}

}  // namespace ronde
