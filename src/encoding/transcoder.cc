#include "encoding/transcoder.h"

#include "encoding/source_input.h"

namespace ronde {
namespace {

// Absorbs the burst that follows 400 ms of jitter. Beyond it, the oldest picture is dropped.
constexpr size_t kMaxQueuedPictures = 12;
// A source that has been silent for this long, such as a static screen, may not send again by itself.
constexpr TimeDelta kStaticSourceTimeout = 500ms;

}  // namespace

Transcoder::Transcoder(const RenditionEnvironment& environment, RenditionOutput& output)
    : environment_(environment),
      output_(output),
      format_(output.GetKey().GetFormat()),
      switcher_(environment.scheduler, environment.router, std::nullopt,
                [this](const FramePointer& frame) { HandleFrame(*frame); }),
      last_input_time_(environment.scheduler.GetNow()) {
  output.SetCallbacks({.on_ready = [this] { EncodeQueuedPictures(); },
                       .on_keyframe_request =
                           [this] {
                             if (environment_.scheduler.GetNow() - last_input_time_ > kStaticSourceTimeout) {
                               switcher_.RequestKeyframe();
                             }
                           }});
}

void Transcoder::SetSources(CompositeLayout, std::span<const VideoSource> sources) {
  if (sources.empty()) return switcher_.Stop();
  switcher_.SetTarget(SelectInputLayer(sources.front(), format_.height, format_.frame_rate));
}

void Transcoder::HandleFrame(const Frame& frame) {
  last_input_time_ = environment_.scheduler.GetNow();
  if (!AdmitPosition(frame.position)) return;
  const std::optional<TimeDelta> capture_time = ReadSourceCaptureTime(frame);
  if (!capture_time) return environment_.counters.Increment("encoding_corrupt_input_frames");
  if (queue_.size() == kMaxQueuedPictures) {
    queue_.pop_front();
    environment_.counters.Increment("encoding_pictures_skipped");
  }
  queue_.push_back({frame.position, {.capture_time = *capture_time}});
  EncodeQueuedPictures();
}

// Follows a grid of output intervals, so that jitter in the capture times does not lower the rate.
bool Transcoder::AdmitPosition(FramePosition position) {
  const TimeDelta interval = TimeDelta(1s) / format_.frame_rate;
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
