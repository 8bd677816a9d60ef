#pragma once

#include "recording/catalog/recording_context.h"
#include "recording/model/meeting_status.h"

namespace ronde {

// Two nodes' readings of the cluster clock differ by less.
inline constexpr TimeDelta kClockTolerance = 50ms;

struct StartRequest {
  CallId call_id;
  // When the cluster received the request. The default is the present.
  std::optional<WallTime> time;
  // A participant's start never waits for a later meeting.
  bool is_from_participant = false;
  // Of that participant. The start fails if an end evicts it.
  std::optional<WallTime> join_time;
  // The request has waited for an earlier stop, whose markers are therefore dated after `time`.
  bool has_waited_for_stop = false;
};

// See `RecordingService::StartRecording`.
Task<Result<StoredRecording>> StartRecording(RecordingContext& context, MeetingQueries queries,
                                             StartRequest request);

}  // namespace ronde
