#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

struct StopRequest {
  CallId call_id;
  // When the cluster received the request. A recording that was started later is not stopped.
  std::optional<WallTime> time;
  // Of the settings that have ended the call. Absent for a participant's request.
  std::optional<Epoch> end_version;
};

// The operations of RecordingService that change a recording's state. It documents them.

Task<Result<RecordingSummary>> StopRecording(RecordingContext& context, RecordingId recording_id,
                                             StopReason reason, std::function<void()> on_stored = {});
Task<Status> StopCallRecording(RecordingContext& context, StopRequest request,
                               std::function<void()> on_stored);
Task<Status> DeleteRecording(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
