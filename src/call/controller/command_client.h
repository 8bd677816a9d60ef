#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "call/state/call_commands.h"

namespace ronde {

struct RecordingStartRequest {};
struct RecordingStopRequest {
  std::optional<RecordingId> recording_id;  // Absent for whichever is active.
  // A restore has stopped the recording, and the call only adds the event.
  bool is_restored = false;

  RONDE_SERIALIZE(recording_id, is_restored)
};

struct CommandResponse {
  CommandResult result;
  // For a ChangeSettings: as committed with it, or later.
  CallSettings settings;
  // Of `result.dial_id`, likewise. Absent if the call has no such dial.
  std::optional<DialRecord> dial;
  std::optional<LiveStreamRecord> live_stream;  // Of `result.live_stream_id`, likewise.
  // `settings` are large, and have only the entries of the command's identities. See `CreateExcerpt`.
  bool is_excerpt = false;
  std::vector<BreakoutUpdate> breakout_updates;  // For a ChangeSettings. See `ListNextUpdates`.

  RONDE_SERIALIZE(result, settings, dial, live_stream, is_excerpt, breakout_updates)
};

// Asks a call's controller for a change that comes from no edge.
struct CommandRequest {
  static constexpr MessageType kType{"call.command", PriorityChannel::kControl};
  using Response = CommandResponse;
  // A Barrier gives a call without a head one, and so a home.
  using Action = std::variant<ChangeSettings, RecordingStartRequest, RecordingStopRequest, ReportUpload,
                              Barrier, BeginDial, ClaimDial, UpdateDial, BeginLiveStream, ClaimLiveStream,
                              UpdateLiveStream, StopLiveStream>;

  CallId call_id;
  Action action;
  uint64_t id = 0;  // See `CallCommand::id`.
  WallTime time;    // When the cluster received the request.
  bool accepts_excerpt = false;

  // The controller refuses a request that is older. Both outlast the failover of a controller, and a start
  // also the time for which its successor waits for a resume.
  TimeDelta GetTimeout() const { return std::holds_alternative<RecordingStartRequest>(action) ? 9s : 5s; }
  RONDE_SERIALIZE(call_id, action, id, time, accepts_excerpt)
};

// To a call's controller. It succeeds once the call is taken over, if this cell has inherited it, and is
// copied to this cell's partner.
struct SecureCallRequest {
  static constexpr MessageType kType{"call.secure", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;

  RONDE_SERIALIZE(call_id)
};

// Has `action` committed by the call's controller, and repeats it while that moves. After kUnavailable the
// outcome is unknown. `context` must outlive the task. Calls with the same `request_id`, unless that is zero,
// have one effect within `kResultRetention`.
Task<Result<CommandResponse>> ExecuteCommand(const ControllerContext& context, CallId call_id,
                                             CommandRequest::Action action, uint64_t request_id = 0);

// Returns the head and the settings as they are stored, without the call's controller. One attempt.
Task<Result<CallRecord>> ReadStoredCall(const ControllerContext& context, CallId call_id);

}  // namespace ronde
