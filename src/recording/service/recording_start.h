#pragma once

#include "recording/catalog/recording_context.h"
#include "recording/model/meeting_status.h"

namespace ronde {

struct StartRequest {
  CallId call_id;
  // When the cluster received the request. The default is the present.
  std::optional<WallTime> time;
  // A participant's start never waits for a later meeting.
  bool is_from_participant = false;
};

// See `RecordingService::StartRecording`.
Task<Result<StoredRecording>> StartRecording(RecordingContext& context, MeetingQueries queries,
                                             StartRequest request);

}  // namespace ronde
