#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// RecordingService documents these.

Task<Result<RecordingSummary>> WaitForStop(RecordingContext& context, RecordingId recording_id);
// See `RecordingService::ConfirmStop`.
Task<Status> ConfirmStop(RecordingContext& context, RecordingId recording_id);
Task<Status> DeleteRecording(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
