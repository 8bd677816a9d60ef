#include "pipeline/encoding/rendition_output.h"

#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// The length of a recording's segments, and so the most that a crash of this node leaves unsaved. A shorter
// interval costs every subscriber bandwidth. Just under 2 s, so that the 60th frame qualifies despite jitter.
constexpr TimeDelta kRecordingKeyframeInterval = 1985ms;

// A keyframe of 180p takes 200 ms on a link of 300 kbps, so the encoder's burst would overflow the queues of
// the viewers that need such a rung.
bool IsForSlowLinks(const RenditionKey& key) { return key.GetFormat().height <= 180; }
constexpr TimeDelta kSlowLinkKeyframeDuration = 300ms;

FramePointer CompleteKeyframe(const Frame& frame, WallTime publish_time, bool is_replayed, bool is_still) {
  auto copy = std::make_shared<Frame>(frame);
  copy->publish_time = publish_time;
  copy->is_replayed = is_replayed;
  if (is_still) copy->sequence = 0;
  return copy;
}

FramePointer ShiftCaptureTime(const FramePointer& frame, TimeDelta shift) {
  if (shift == TimeDelta::zero()) return frame;
  auto shifted_frame = std::make_shared<Frame>(*frame);
  shifted_frame->position.capture_time += shift;
  return shifted_frame;
}

}  // namespace

RenditionOutput::RenditionOutput(const RenditionEnvironment& environment, const CallId& call_id,
                                 const RenditionKey& key)
    : environment_(environment),
      call_id_(call_id),
      key_(key),
      encoder_(environment.backend.create_encoder(call_id, key)),
      keyframe_limiter_(IsForSlowLinks(key) ? kSenderKeyframeRate : kEncoderKeyframeRate),
      missed_pictures_(environment.scheduler, key.GetFormat().frame_rate, [this] { ReportRateChange(); }) {}

Timestamp RenditionOutput::GetEarliestHandoverTime() const {
  return last_keyframe_time_ + (IsForSlowLinks(key_) ? kSlowLinkKeyframeDuration : 0us);
}

void RenditionOutput::StartWriting(Epoch epoch, std::optional<uint64_t> head_id) {
  publication_ = environment_.router.Publish(key_.GetStreamId(call_id_), epoch,
                                             {.on_keyframe_request =
                                                  [this] {
                                                    RequestKeyframe();
                                                    if (callbacks_.on_keyframe_request)
                                                      callbacks_.on_keyframe_request();
                                                  },
                                              .on_position_reported =
                                                  [this](FramePosition position) {
                                                    if (callbacks_.on_position_reported)
                                                      callbacks_.on_position_reported(position);
                                                  }},
                                             head_id);
}

void RenditionOutput::SetRecording(const std::optional<std::string>& recording_id, bool keeps_writer) {
  if (!KeepsSuspendedWriter(recording_id, keeps_writer)) suspended_recording_.reset();
  if (recording_id == recording_id_) return;
  const std::optional<std::string> previous_id = std::exchange(recording_id_, recording_id);
  if (!recording_id && keeps_writer) {
    recording_sink_->SuspendWriting();
    suspended_recording_ = {*previous_id, std::move(recording_sink_), environment_.scheduler.GetNow()};
  }
  recording_sink_.reset();
  if (!recording_id) return;
  recording_sink_ = suspended_recording_
                        ? std::move(std::exchange(suspended_recording_, std::nullopt)->sink)
                        : environment_.create_recording_sink(*recording_id, GetLocation().epoch,
                                                             [this] { RequestKeyframe(); });
  needs_keyframe_ = true;
}

bool RenditionOutput::KeepsSuspendedWriter(const std::optional<std::string>& recording_id,
                                           bool keeps_writer) const {
  return suspended_recording_ && (recording_id ? recording_id == suspended_recording_->id : keeps_writer);
}

void RenditionOutput::SetRecordingPaused(bool is_paused) {
  is_paused &= recording_sink_ != nullptr;
  if (std::exchange(is_recording_paused_, is_paused) == is_paused || !recording_sink_) return;
  if (is_paused) return recording_sink_->SuspendWriting();
  needs_keyframe_ = true;
}

void RenditionOutput::EncodePicture(Picture picture) {
  RONDE_CHECK(IsReady());
  if (!CheckLease()) return;
  const Timestamp now = environment_.scheduler.GetNow();
  const bool follows_gap = last_position_ && picture.position.capture_time - last_position_->capture_time >
                                                 kMaxRecordedFrameInterval;
  // The other subscribers skip a replayed keyframe, so the next picture cannot refer to it.
  const bool force_keyframe =
      std::exchange(needs_keyframe_, picture.is_replayed) || picture.is_replayed ||
      (recording_sink_ && (follows_gap || now - last_keyframe_time_ >= kRecordingKeyframeInterval)) ||
      (!picture.defers_keyframe && keyframe_limiter_.PollDueRequest(now));
  if (force_keyframe) last_keyframe_time_ = now;
  const StreamLocation location = GetLocation();
  picture.stamp.source = key_.source;
  picture.stamp.rendition = key_;
  picture.stamp.writer = location.origin;
  picture.stamp.epoch = location.epoch;
  is_encoding_ = true;
  missed_pictures_.AddEncodedPicture();
  const WallTime publish_time = picture.source_publish_time.value_or(environment_.scheduler.GetWallTime());
  encoder_->EncodePicture(
      picture, force_keyframe,
      [this, publish_time, recording_offset = recording_offset_, is_replayed = picture.is_replayed,
       is_still = picture.is_still](const Result<FramePointer>& frame) {
        is_encoding_ = false;
        if (!frame) {
          environment_.counters.Increment("encoding_encode_errors");
          spdlog::warn("picture not encoded key={}: {}", key_.ToString(), frame.GetError().message);
        } else if (CheckLease()) {
          WriteFrame(
              (*frame)->is_keyframe ? CompleteKeyframe(**frame, publish_time, is_replayed, is_still) : *frame,
              recording_offset);
        }
        if (callbacks_.on_ready) callbacks_.on_ready();
      });
}

void RenditionOutput::AddMissedPictures(int64_t count) {
  if (count == 0 || !environment_.membership.HasLease()) return;
  missed_pictures_.AddMissedPictures(count);
  if (recording_sink_ && missed_pictures_.IsRateReduced()) recording_sink_->MarkReducedRate();
}

void RenditionOutput::ReportRateChange() {
  const bool is_reduced = missed_pictures_.IsRateReduced();
  publication_->SetSourceState({.is_rate_reduced = is_reduced});
  spdlog::log(is_reduced ? spdlog::level::warn : spdlog::level::info,
              "event={} call_id={} key={} frame_rate={}",
              is_reduced ? "rendition_below_frame_rate" : "rendition_at_frame_rate", call_id_,
              key_.ToString(), key_.GetFormat().frame_rate);
}

bool RenditionOutput::CheckLease() {
  if (environment_.membership.HasLease()) return true;
  environment_.counters.Increment("encoding_frames_without_lease");
  needs_keyframe_ = true;
  return false;
}

void RenditionOutput::WriteFrame(const FramePointer& frame, TimeDelta recording_offset) {
  if (frame->is_keyframe) {
    keyframe_limiter_.ClearRequest();
    environment_.counters.Increment("encoding_keyframes");
  }
  last_position_ = frame->position;
  // The recording comes first: local subscribers are served inside `SendFrame`, which takes time in which the
  // lease could end.
  if (recording_sink_ && !is_recording_paused_)
    recording_sink_->WriteFrame(ShiftCaptureTime(frame, -recording_offset));
  publication_->SendFrame(frame);
}

}  // namespace ronde
