#pragma once

#include "call/controller/breakout_watcher.h"

namespace ronde {

// A label that is further in the future shows a step of the clock.
inline constexpr TimeDelta kMaxMeetingClockError = 1s;

// The meeting that a call's recording, or its live streams, cover.
struct Meeting {
  // Whether a session is a participant. It is false for one that waits.
  std::function<bool(const SessionRecord&)> includes;
  WallTime start_time;
  std::optional<RecordedLeave> last_leave;
  // The sessions that no edge has reported since the takeover were certainly connected until this time.
  WallTime inherited_time;
  // The meeting ends this long after its last leave, and after its last loss of a connection.
  TimeDelta leave_timeout{};
  TimeDelta loss_timeout{};
  // The moves from this sequence number on belong to a later meeting.
  uint64_t end_sequence = UINT64_MAX;
};

// The rule for who continues a meeting, and for when it ends. See docs/develop/call-state.md.
class MeetingPresence {
 public:
  // The references must outlive this object. `on_changed` runs when a command may have become due.
  MeetingPresence(const ControllerContext& context, const CallId& call_id, const PresenceTracker& presence,
                  std::function<void()> on_changed)
      : context_(context), presence_(presence), breakouts_(context, call_id, std::move(on_changed)) {}

  // Call a few times per second.
  void RunMaintenance(const CallRecord& record, const std::optional<Meeting>& meeting);

  // Returns nothing while a participant is connected.
  std::optional<Absence> FindAbsence(const CallRecord& record, const Meeting& meeting) const;
  // Returns how long after `Absence::max_join_time` a join of `identity` still continues the meeting. Returns
  // nothing unless the identity has a session in it.
  std::optional<TimeDelta> FindRejoinExtension(const CallRecord& record, const Meeting& meeting,
                                               const std::string& identity) const;
  // Likewise for an identity without such a session.
  TimeDelta GetLeaverExtension(const CallRecord& record, const Meeting& meeting,
                               const std::string& identity) const;
  // Returns the leave of a ProlongMeeting, if the meeting has gone on after its last one.
  std::optional<RecordedLeave> FindProlongation(const CallRecord& record, const Meeting& meeting) const;
  // Whether participants who were moved to breakouts may still resume there.
  bool AwaitsBreakouts(const CallRecord& record, const Meeting& meeting) const;
  // False while they may be connected there without this node knowing it.
  bool AreBreakoutsKnown(const CallRecord& record, const Meeting& meeting) const;
  // Whether `IsInBreakouts` reflects every leave before `time`.
  bool AreBreakoutsKnownSince(const CallRecord& record, const Meeting& meeting, Timestamp time) const;
  // Whether a participant is connected to a breakout, or within the grace period of a loss or a move.
  bool IsInBreakouts(const CallRecord& record, Meeting meeting) const;
  // Whether `follower`, which returns from a breakout, was present when the meeting still went on.
  bool IsFromMeeting(const CallRecord& record, const Meeting& meeting, const Participant& follower) const;

 private:
  WallTime GetMaxOriginTime(const Absence& absence) const;

  const ControllerContext& context_;
  const PresenceTracker& presence_;
  BreakoutWatcher breakouts_;
};

}  // namespace ronde
