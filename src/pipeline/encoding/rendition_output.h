#pragma once

#include "pipeline/encoding/missed_picture_monitor.h"
#include "pipeline/encoding/rendition_environment.h"
#include "pipeline/relay/keyframe_request_limiter.h"

namespace ronde {

struct RenditionOutputCallbacks {
  // The encoder takes the next picture.
  std::function<void()> on_ready;
  // A subscriber waits for a keyframe, which one of the next pictures will become.
  std::function<void()> on_keyframe_request;
  // A subscriber has seen `position` from another writer.
  std::function<void(FramePosition position)> on_position_reported;
};

struct SuspendedRecording {
  std::string id;
  std::unique_ptr<RecordingSink> sink;
  Timestamp suspension_time;
};

// Encodes the pictures of one rendition and epoch, and writes the frames to the subscribers and the recording
// while the node has its lease.
class RenditionOutput {
 public:
  RenditionOutput(const RenditionEnvironment& environment, const CallId& call_id, const RenditionKey& key);

  // Call once the node owns the rendition. Until then, the producer only reads its inputs.
  void StartWriting(Epoch epoch, std::optional<uint64_t> head_id);
  bool IsWriting() const { return publication_ != nullptr; }
  std::optional<FramePosition> GetLastPosition() const { return last_position_; }

  // Each callback is optional, and runs from a scheduler task.
  void SetCallbacks(RenditionOutputCallbacks callbacks) { callbacks_ = std::move(callbacks); }
  // A change finishes the previous recording. With `keeps_writer` and no `recording_id` it is suspended
  // instead, and a later call with its ID continues its ledger.
  void SetRecording(const std::optional<std::string>& recording_id, bool keeps_writer = false);
  // Whether a writer is suspended, and outlasts `SetRecording` with these arguments.
  bool KeepsSuspendedWriter(const std::optional<std::string>& recording_id, bool keeps_writer) const;
  const std::optional<SuspendedRecording>& GetSuspendedRecording() const { return suspended_recording_; }

  // The recording gets no frames meanwhile, and continues after a gap.
  void SetRecordingPaused(bool is_paused);
  // The recording's capture times are this much lower than the subscribers'.
  TimeDelta GetRecordingOffset() const { return recording_offset_; }
  // Applies from the next `EncodePicture` on.
  void AddRecordingOffset(TimeDelta offset) { recording_offset_ += offset; }

  bool IsReady() const { return IsWriting() && !is_encoding_; }
  bool IsEncoderSuspended() const { return encoder_->IsSuspended(); }
  // Requires `IsReady`. Completes the stamp with the rendition, the writer and the epoch.
  void EncodePicture(Picture picture);
  // For pictures that were due, and for which the node had no time. A lower rate is reported to the
  // subscribers, the recording and the log.
  void AddMissedPictures(int64_t count);
  void MarkUndecodableSource(CaptureTime time, std::optional<CaptureTime> start_time) {
    if (start_time) *start_time -= recording_offset_;
    if (recording_sink_) recording_sink_->MarkUndecodableSource(time - recording_offset_, start_time);
  }
  void MarkRecordingActivity(Timestamp time) {
    if (recording_sink_) recording_sink_->MarkActivity(time);
  }
  // Call when a source is withdrawn, so that no later subscriber gets a picture with it.
  void ClearCache() {
    if (publication_) publication_->ClearCache();
  }
  void RequestKeyframe() { keyframe_limiter_.AddRequest(); }
  bool NeedsKeyframe() const { return needs_keyframe_ || keyframe_limiter_.HasPendingRequest(); }

  bool HasKeyframeRequest() const { return keyframe_limiter_.HasPendingRequest(); }

  const CallId& GetCallId() const { return call_id_; }
  const RenditionKey& GetKey() const { return key_; }
  StreamLocation GetLocation() const { return publication_->GetLocation(); }
  bool HasSubscribers() const { return publication_->HasSubscribers(); }
  const std::optional<std::string>& GetRecordingId() const { return recording_id_; }
  // Counts a dropped frame if it returns false.
  bool CheckLease();
  // A successor starts with a keyframe, which must not queue behind this writer's last one on a slow link.
  Timestamp GetEarliestHandoverTime() const;

 private:
  void WriteFrame(const FramePointer& frame, TimeDelta recording_offset);
  void ReportRateChange();

  const RenditionEnvironment& environment_;
  const CallId call_id_;
  const RenditionKey key_;
  RenditionOutputCallbacks callbacks_;
  std::unique_ptr<Publication> publication_;
  const std::unique_ptr<VideoEncoder> encoder_;
  std::optional<std::string> recording_id_;
  std::unique_ptr<RecordingSink> recording_sink_;
  std::optional<SuspendedRecording> suspended_recording_;
  KeyframeRequestLimiter keyframe_limiter_;
  MissedPictureMonitor missed_pictures_;
  Timestamp last_keyframe_time_;
  std::optional<FramePosition> last_position_;
  TimeDelta recording_offset_{};
  // True if the next frame must be a keyframe, whatever the rate limit.
  bool needs_keyframe_ = true;
  bool is_encoding_ = false;
  bool is_recording_paused_ = false;
};

}  // namespace ronde
