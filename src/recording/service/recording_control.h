#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// The operations of RecordingService that change a recording's state. It documents them.

// Makes the stop durable. It does not wait for the writer.
Task<Result<StoredRecording>> RequestStop(RecordingContext& context, RecordingId recording_id);
Task<Result<RecordingSummary>> WaitUntilStopped(RecordingContext& context,
                                                StoredRecording stopping_recording);
Task<Status> DeleteRecording(RecordingContext& context, RecordingId recording_id);
Task<Status> MarkVideoStart(RecordingContext& context, RecordingId recording_id, WallTime time,
                            std::optional<WallTime> corrected_time);
Task<Result<StoredRecording>> MarkMissingEncoder(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
