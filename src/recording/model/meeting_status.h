#pragma once

#include <functional>

#include "base/result.h"
#include "cluster/membership/message.h"
#include "recording/model/ledger.h"

namespace ronde {

// How long a composite is recorded without input and without a controller.
inline constexpr TimeDelta kMaxOrphanDuration = 10s;

// What a call's controller knows of the meeting of the call's active recording.
struct MeetingStatus {
  // False while the controller cannot tell yet. Absent in the answer of release 0.2.0.
  std::optional<bool> is_known;
  // Absent if the meeting is in progress, or has not begun.
  std::optional<PendingStop> end;

  RONDE_SERIALIZE(is_known, end)
};

// The response is true if the node has participants in the call, and no controller has answered it for longer
// than a failover takes. Release 0.2.0 has no handler.
struct QueryOrphanedCallRequest {
  static constexpr MessageType kType{"recording.query_orphaned_call", Lane::kControl};
  using Response = bool;

  CallId call_id;

  RONDE_SERIALIZE(call_id)
};

// What a start request asks about its call. Either function may be null.
struct MeetingQueries {
  std::function<void(const RecordingChange&, std::function<void(Result<MeetingStatus>)>)> fetch_status;
  // Of the last stored request to end the call. Fails with kConflict if an end evicts a participant of
  // `join_time`.
  std::function<void(const CallId&, std::optional<WallTime> join_time,
                     std::function<void(Result<std::optional<WallTime>>)>)>
      read_call_end_time;
};

}  // namespace ronde
