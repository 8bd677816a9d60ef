#pragma once

#include <map>

#include "call/protocol/call_messages.h"
#include "recording/model/ledger.h"

namespace ronde {

// Someone who joins this soon after the last leave continues the meeting, as after reloading a page. It does
// not follow a lost connection, which keeps its participant in the call for several seconds anyway.
inline constexpr TimeDelta kRejoinTimeout = 10s;
// The roster lists a lost participant until the first report after its grace period.
inline constexpr TimeDelta kMaxLossListingDuration = kResumeGracePeriod + 1s;
// The SDK tries to resume for 120 s.
inline constexpr TimeDelta kResumeTimeout = 125s;

// For a meeting whose participants were last seen at `time`, and may resume.
inline PendingStop CreateLostStop(WallTime time) {
  return {time, time + kResumeTimeout, StopReason::kParticipantsLost};
}

// Divides what the edges of one call report into meetings. It knows nothing of recordings.
class MeetingTracker {
 public:
  // A meeting as far as this tracker has seen it.
  struct Interval {
    WallTime first_join_time;
    // Absent while the meeting has participants.
    std::optional<PendingStop> end;
    // With `end`: a later join does not continue the meeting.
    WallTime max_join_time;
    // The earliest join of a participant who had video when it left.
    std::optional<WallTime> departed_video_time;
  };

  // `report` has only admitted participants. Without `detects_losses`, which costs a lookup per participant,
  // those who vanish count as having left.
  void HandleReport(const EdgeReport& report, bool detects_losses, WallTime now);
  void HandleDeparture(const Departure& departure, WallTime now);
  // An earlier controller last heard of a participant of `state` at `presence_time`. Returns whether their
  // meeting is the current one.
  bool AdoptState(const CallState& state, WallTime presence_time);
  // Whether the roster has a confirmed participant. It outlasts the reports of an edge that has failed.
  void SetOccupied(bool is_occupied, WallTime now);
  // Adds a meeting that another node has seen. Returns false instead if the current one continues it.
  bool AddEarlierMeeting(WallTime first_join_time, WallTime last_presence_time);
  // The current meeting continues the one that was in progress at `time`.
  void MergeMeeting(WallTime time);
  // Nobody who was last seen by `time` can resume.
  void SetCallEndTime(std::optional<WallTime> time) { call_end_time_ = time; }

  // Returns until when a join continues the meeting, if the edges have reported the loss of everyone who has
  // not left.
  std::optional<WallTime> FindMaxJoinTimeAfterLosses() const;
  bool IsOccupied() const { return meeting_ && !interval_.end; }
  // The current meeting, or the last one of an empty call.
  const std::optional<Meeting>& GetMeeting() const { return meeting_; }
  const Interval& GetInterval() const { return interval_; }
  // Counts the meetings, so it changes when the current one is replaced.
  int GetMeetingNumber() const { return meeting_number_; }
  // Returns the first meeting that had not ended before `time`, or null.
  const Interval* FindFirstMeeting(WallTime time) const;
  // Returns the last meeting that had begun at `time`, or null.
  const Interval* FindLastMeeting(WallTime time) const;
  WallTime GetLastOccupiedTime() const { return last_occupied_time_; }
  WallTime GetLastPresenceTime() const { return last_presence_time_; }

 private:
  struct Presence {
    WallTime last_seen_time;
    std::optional<WallTime> loss_time;  // As reported by the edge.
  };

  // Returns true if the leave is that of the last participant who counted as lost in a past meeting, whose
  // end it corrects.
  bool HandleLateLeave(WallTime join_time, WallTime leave_time);
  // A report is dated by its processing, which a pause of this node can delay beyond a participant's leave.
  void CorrectLastPresenceTime();
  // See `EdgeReport::unreported_losses`.
  void HandleLateLoss(const Departure& loss, WallTime now);
  bool HasLeft(const Participant& participant) const;
  void AddDepartedVideo(const Participant& participant);
  // The participant was in the call from its join until `presence_time`.
  void AddPresence(const Participant& participant, WallTime presence_time);
  void AddPresence(const Meeting& meeting, WallTime join_time, WallTime presence_time);
  // `empty_time` applies if a participant was lost.
  void EndMeeting(WallTime empty_time);
  void AddPastInterval(const Interval& interval);

  std::optional<Meeting> meeting_;
  Interval interval_;
  int meeting_number_ = 0;
  // By `first_join_time`. Each has an end.
  std::map<WallTime, Interval> past_intervals_;

  WallTime last_presence_time_ = WallTime::min();  // As reported by an edge.
  WallTime last_occupied_time_ = WallTime::min();
  WallTime last_leave_time_ = WallTime::min();
  // By identity, of those who have not said that they left.
  std::map<std::string, Presence> presences_;
  // By identity. The state that another edge hands over can still list them.
  std::map<std::string, WallTime> leave_times_;
  std::optional<WallTime> call_end_time_;
  WallTime next_pruning_time_;
};

}  // namespace ronde
