#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// The operations of RecordingService that change a recording's state. It documents them.

Task<Result<RecordingSummary>> StopRecording(RecordingContext& context, RecordingId recording_id,
                                             StopReason reason, std::function<void()> on_stored = {});
Task<Status> StopCallRecording(RecordingContext& context, CallId call_id, StopReason reason,
                               std::function<void()> on_stored);
Task<Status> DeleteRecording(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
