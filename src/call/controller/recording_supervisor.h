#pragma once

#include "base/io/timer.h"
#include "call/controller/controller_context.h"
#include "call/protocol/call_state.h"
#include "recording/service/recording_service.h"

namespace ronde {

// A call controller's part in recording: follows the call's active recording in the catalog, reports what
// only the controller knows about it, and ends it with the call.
class RecordingSupervisor {
 public:
  // `on_refreshed` runs after each attempt to read the catalog. Its argument is true if the recording
  // changed.
  RecordingSupervisor(const ControllerContext& context, RecordingService& recording_service,
                      const CallId& call_id, std::function<void(bool)> on_refreshed);

  // Reads the call's active recording from the metadata store, until that succeeds.
  void RefreshRecording();
  // Presumes the recording of an earlier controller's `state`, until the catalog has been read.
  void AdoptState(const CallState& state);
  // Until then renditions must be left alone, because a request without the recording would end its writer.
  bool IsRecordingKnown() const { return knowledge_ != Knowledge::kUnknown; }
  const std::optional<RecordingId>& GetRecordingId() const { return recording_id_; }

  // Writes the recording into `state`, whose publishers are current.
  void FillState(CallState& state, bool is_composite_refused);
  // Whether the controller must keep running although its call has had no edge for `empty_duration`.
  bool IsAwaitingParticipants(TimeDelta empty_duration) const;
  void HandleCallEnd();

 private:
  enum class Knowledge { kUnknown, kPresumed, kRead };

  void ReportVideoStart(const Participant& earliest_publisher);

  const ControllerContext& context_;
  RecordingService& recording_service_;
  const CallId& call_id_;
  const std::function<void(bool)> on_refreshed_;
  const Timestamp creation_time_;
  std::optional<RecordingId> recording_id_;
  Knowledge knowledge_ = Knowledge::kUnknown;
  std::optional<RecordingId> recording_id_with_video_;
  WallTime video_start_time_;  // As last reported.
  bool has_reported_missing_encoder_ = false;
  Timer retry_timer_;
  CallbackGuard read_guard_;
};

}  // namespace ronde
