#pragma once

// Everything that clients, API users and the webhook receiver observed about one call ID, for the checks of
// the call state. All of it comes from the documented interfaces, and all times are the observers'.

#include <deque>
#include <map>

#include "tools/checker/cluster_timeline.h"
#include "tools/checker/findings.h"
#include "tools/checker/flag_history.h"

namespace ronde::tools {

// A connection on which `join` was sent, or a room's dialog.
struct LoggedConnection {
  const ConnectionRecord* record = nullptr;
  const ClientHistory* client = nullptr;
  std::string identity;
  ParticipantId participant_id{};  // Zero for a first join that got no `joined`.
  bool is_resume = false;
  bool is_room = false;
  bool has_link_fault = false;  // An event impairs the client's link at some time of the run.
  RunTime send_time{};
  std::optional<RunTime> admitted_time;
  RunTime end_time{};  // Of the first error, or when the client gave it up.
  // From the first error.
  std::string error_code;
  std::string error_reason;
  TimeDelta retry_delay{};
  bool is_refused_for_control_plane = false;
};

// The connections with one participant ID.
struct LoggedSession {
  ParticipantId participant_id{};
  std::string identity;
  std::vector<const LoggedConnection*> connections;  // By send time.
  RunTime join_time{};                               // When the client first sent `join`.
  std::optional<RunTime> admitted_time;
  std::optional<RunTime> leave_time;  // When the client first sent `leave`.
};

struct LoggedIdentity {
  FlagHistory is_removed;
  FlagHistory is_camera_muted;
  std::vector<const LoggedConnection*> connections;  // By send time.
};

struct LoggedEvent {
  RunTime time{};  // Of its first arrival.
  std::string type;
  std::string reason;
  std::string identity;
  std::string recording_id;
  ParticipantId participant_id{};
  bool is_resumed = false;
};

struct LoggedRecording {
  // Of the first start that returned it.
  RunTime start_send_time = RunTime::max();
  RunTime start_confirm_time = RunTime::max();
  FlagHistory is_stop_requested;
};

// A restore of etcd.
struct LoggedRestore {
  RunTime backup_time{};
  RunTime outage_time{};
  RunTime return_time{};
  RunTime rebuild_time{};
};

// An identity of a host script, in one of the script's calls. A move changes a connection's participant ID,
// so such a call has no LoggedSession.
struct HostedIdentityLog {
  // Each time is the earliest.
  RunTime entry_time = RunTime::max();         // Of a join, and in a breakout call also of a move there.
  RunTime second_entry_time = RunTime::max();  // Of a further join or move.
  RunTime move_time = RunTime::max();          // Of a move to another call.
  RunTime disconnect_time = RunTime::max();    // Of the end of a connection.
  RunTime removal_time = RunTime::max();
  RunTime update_time = RunTime::max();  // Of any other step of the host.
  bool was_in_call = false;              // A client was told so.
};

struct HostedCallLog {
  std::map<std::string, HostedIdentityLog> identities;
  RunTime update_time = RunTime::max();  // Of the first change of the call's entry policy.
  RunTime end_time = RunTime::max();     // Of the first end of the main call.
  RunTime stream_time = RunTime::max();  // Of the first request for a stream.
};

struct CallLog {
  std::string DescribeSession(const LoggedSession& session) const;
  std::string DescribeConnection(const LoggedConnection& connection) const;
  const LoggedIdentity& GetIdentity(const std::string& identity) const;
  // Follows `continued_ids` to the recording that a start has created.
  std::string FindOriginalRecording(std::string recording_id) const;
  const LoggedSession* FindSession(ParticipantId participant_id) const;

  // Whether a restore of etcd can have taken effect in [start, end].
  bool OverlapsRestore(RunTime start, RunTime end) const {
    return restore && start <= restore->rebuild_time && end >= restore->return_time;
  }
  // Whether a removal, an end, a restore or another join of its identity can have ended `session` by `time`.
  bool CanBeExpelled(const LoggedSession& session, RunTime time) const;
  bool CanBeReplaced(const LoggedSession& session, RunTime time) const;
  // Returns when an API answer had confirmed that `session` is removed or its call ended, or when a restore
  // had ended it, or the maximum.
  RunTime FindExpulsionTime(const LoggedSession& session) const;

  CallId call_id;
  std::optional<LoggedRestore> restore;  // A run has at most one.
  const ScriptHistory* script = nullptr;
  std::optional<HostedCallLog> hosted;
  std::deque<LoggedConnection> connections;
  std::map<ParticipantId, LoggedSession> sessions;
  std::map<std::string, LoggedIdentity> identities;
  FlagHistory is_ended;
  std::map<std::string, LoggedRecording> recordings;  // Those that a start returned.
  std::map<std::string, std::string> continued_ids;   // By the ID of the continuation in another cell.
  FlagHistory is_recording_requested;                 // Set by each start.
  std::vector<LoggedEvent> events;                    // In the order of first arrival.
};

// Reports malformed responses and events, and events whose repetitions differ, to `findings`.
std::map<CallId, CallLog> CreateCallLogs(const RunHistory& history, RunFindings& findings);

// Returns true if a client sent `leave` on `connection` in a way that its node must have received and kept.
bool IsLeaveReliable(const LoggedConnection& connection, const ClusterTimeline& cluster);

}  // namespace ronde::tools
