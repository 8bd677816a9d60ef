#pragma once

#include <set>

#include "base/io/task.h"
#include "call/controller/presence_tracker.h"

namespace ronde {

struct BreakoutPresence {
  bool has_connected_participant = false;
  // The time since the latest loss of a connection, whose participant may still resume.
  std::optional<TimeDelta> loss_age;
  // Of those who were moved on, by identity.
  std::map<std::string, CallId> destinations;
  // False also if the call has another home.
  bool has_head = false;
  // The identities of the rooms that the failure of a node has disconnected.
  std::set<std::string> lost_rooms;

  RONDE_SERIALIZE(has_connected_participant, loss_age, destinations, has_head, lost_rooms)
};

// From the controller of a main call to that of a breakout, about identities that were moved there.
struct BreakoutPresenceRequest {
  static constexpr MessageType kType{"call.breakout_presence", PriorityChannel::kControl};
  static constexpr TimeDelta kTimeout = 1s;
  using Response = BreakoutPresence;

  CallId call_id;
  std::set<std::string> identities;
  // A session that has its origin after this time belongs to a later meeting, and is not reported.
  WallTime max_join_time;
  // For a breakout in another cell: the clock of `max_join_time` when the request was sent.
  std::optional<WallTime> send_time;

  RONDE_SERIALIZE(call_id, identities, max_join_time, send_time)
};

// Answers that request from the breakout's `record` and `presence`.
BreakoutPresence DescribeBreakout(const ControllerContext& context, const BreakoutPresenceRequest& request,
                                  const CallRecord& record, const PresenceTracker& presence);

// Whether a join of `identity` into the breakout with `record` continues that identity's previous session.
bool IsPromptRejoin(const ControllerContext& context, const CallRecord& record,
                    const PresenceTracker& presence, const std::string& identity);

// Polls the breakouts of a main call each second for the participants that it has moved there.
class BreakoutWatcher {
 public:
  using IdentitiesByCall = std::map<CallId, std::set<std::string>>;

  // The references must outlive this object. `on_changed` runs after each poll.
  BreakoutWatcher(const ControllerContext& context, const CallId& call_id, std::function<void()> on_changed);

  // Returns the identities that moves before `end_sequence` have taken to breakouts.
  IdentitiesByCall ListMovedIdentities(const CallRecord& record, uint64_t end_sequence) const;
  // Call a few times per second. Without identities, the polling stops. See BreakoutPresenceRequest for
  // `max_join_time`.
  void RunMaintenance(IdentitiesByCall identities, WallTime max_join_time);

  // When a participant was last known to be connected to a breakout.
  std::optional<WallTime> FindPresenceTime() const { return presence_time_; }
  // False before the first poll, and for the first seconds in which a breakout does not answer.
  bool IsPresenceKnown() const;
  // Likewise, but also false until a poll that began at or after `time` has been answered.
  bool IsPresenceKnownSince(Timestamp time) const;
  // Whether the last poll has found a connected participant.
  bool HasConnectedParticipant() const { return has_connected_participant_; }
  // As of the last poll. See `BreakoutPresence::lost_rooms`.
  const std::set<std::string>& GetLostRooms() const { return lost_rooms_; }
  // Whether a participant may have lost its connection within `timeout`. A breakout's silence is a loss.
  bool HasRecentLoss(TimeDelta timeout) const;

 private:
  // Follows the moves between breakouts. Returns false if one has not answered.
  Task<bool> PollBreakouts(IdentitiesByCall identities, WallTime max_join_time);

  const ControllerContext& context_;
  const CallId& call_id_;
  const std::function<void()> on_changed_;
  std::optional<Timestamp> poll_time_;  // Absent while nothing is polled.
  // The start of the first poll since the last one that every breakout has answered.
  std::optional<Timestamp> silence_time_;
  std::optional<Timestamp>
      answered_poll_time_;  // The start of the last poll that every breakout has answered.
  bool has_connected_participant_ = false;
  std::set<std::string> lost_rooms_;
  std::optional<Timestamp> loss_time_;
  std::optional<WallTime> presence_time_;
  TaskSet tasks_;
};

}  // namespace ronde
