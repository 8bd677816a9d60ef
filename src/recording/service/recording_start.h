#pragma once

#include "recording/catalog/recording_context.h"
#include "recording/model/meeting_status.h"

namespace ronde {

// See `RecordingService::StartRecording`.
Task<Result<StoredRecording>> StartRecording(RecordingContext& context, MeetingQueries queries,
                                             CallId call_id);

}  // namespace ronde
