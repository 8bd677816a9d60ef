#pragma once

#include <map>

#include "call/controller/controller_context.h"
#include "call/controller/refused_joins.h"
#include "call/protocol/session_messages.h"
#include "call/state/call_changes.h"
#include "call/state/call_commands.h"

namespace ronde {

// What a controller has heard of each committed session, and the commands that follow from it: resumes,
// leaves, timeouts and the end of an empty meeting. All times are on this node's monotonic clock. A successor
// starts without them, and counts each timeout from its takeover.
class PresenceTracker {
 public:
  struct Presence {
    // Null while the session is connected.
    std::optional<Timestamp> loss_time;
    // No edge has reported it since the takeover, which is then its `loss_time`.
    bool is_inherited = false;
  };

  explicit PresenceTracker(const ControllerContext& context) : context_(context) {}

  // `changes` is null if `record` was read.
  void HandleRecord(const CallRecord& record, const CallChanges* changes);
  // `loss_age` is the time since the connection ended. Returns true if it is the session's latest
  // connection, and alive.
  bool HandleConnection(const CallRecord& record, const Participant& participant,
                        std::optional<TimeDelta> loss_age);
  // Returns the leave, unless it is a loss, or of a room that has a later connection.
  // `record` is null until it is read.
  std::optional<LeaveCall> HandleDeparture(const CallRecord* record, const Departure& departure);
  void HandleRefusedJoin(const std::string& identity, TimeDelta age, TimeDelta retry_after = {}) {
    refused_joins_.AddAttempt(identity, context_.scheduler.GetWallTime() - age, retry_after);
  }
  void HandleQuality(ParticipantId participant_id, const QualitySample& sample);
  // Returns the quality of the session's latest connection. It is unknown if that has ended, or may have,
  // without a final sample.
  std::optional<QualitySample> FindQuality(ParticipantId participant_id) const;
  // Call a few times per second.
  void RunMaintenance(const CallRecord& record);

  bool HasLeft(ParticipantId participant_id) const { return leaves_.contains(participant_id); }
  // A session whose join is being committed is connected.
  Presence GetPresence(ParticipantId participant_id) const;
  // Returns nothing until an edge has reported the session. A resume keeps this time.
  std::optional<WallTime> FindJoinTime(ParticipantId participant_id) const;
  // Whether the session is connected, or has been lost for less than its grace period.
  bool IsPresent(ParticipantId participant_id) const;
  // Whether this node has been able to hear the edges for `duration`. Until then their silence says nothing.
  bool HasListenedFor(TimeDelta duration) const;
  // When this node began to control the call.
  Timestamp GetTakeoverTime() const { return takeover_time_; }
  // `ControllerContext::availability_time` at the takeover. A later outage says nothing about its delay.
  Timestamp GetTakeoverAvailabilityTime() const { return takeover_availability_time_; }
  // False if the takeover followed an outage, which can have had any length.
  bool IsTakeoverPrompt() const;
  const RefusedJoins& GetRefusedJoins() const { return refused_joins_; }
  // Appends a ResumeSession without its verdict.
  void ListDueCommands(const CallRecord& record, std::vector<CallCommand>& commands) const;

  WallTime ToWallTime(Timestamp time) const;
  // A time in the future, as after a step of the clock, counts as the present.
  Timestamp ToPastTimestamp(WallTime time) const;

 private:
  struct Entry {
    std::optional<NodeIdentity> edge_node;  // Absent until a report.
    uint32_t generation = 0;
    Timestamp report_time;  // The timeout counts from it.
    Presence presence;
    std::optional<WallTime> join_time;
  };

  bool HasTimedOut(const Entry& entry) const;

  const ControllerContext& context_;
  std::map<ParticipantId, Entry> entries_;
  std::map<ParticipantId, LeaveCall> leaves_;
  std::map<ParticipantId, QualitySample> qualities_;
  RefusedJoins refused_joins_;
  // The sessions that were reported after a timeout, with the sequence number of that timeout.
  std::map<ParticipantId, uint64_t> resumed_timeouts_;
  // As of the last maintenance: those that have timed out, or have since lost the right to resume.
  std::vector<ParticipantId> timed_out_ids_;
  Timestamp listening_start_time_ = context_.scheduler.GetNow();
  Timestamp maintenance_time_ = listening_start_time_;
  Timestamp takeover_time_ = listening_start_time_;
  Timestamp takeover_availability_time_ = context_.availability_time;
  bool is_head_absent_ = false;
};

}  // namespace ronde
