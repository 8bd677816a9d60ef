#pragma once

#include "call/controller/meeting_tracker.h"

namespace ronde {

// A recording whose call nobody joins is stopped this long after the start request.
inline constexpr TimeDelta kArmedTimeout = 24h;

// Returns since when the recording has waited for its meeting, unless it is bound to one.
std::optional<WallTime> FindArmedTime(const RecordingRecord& record);

// Binds one recording to the first meeting that had not ended at its start, and decides whether the call's
// participants are that meeting. The record stores the binding as a time at which the meeting was in
// progress.
class MeetingBinding {
 public:
  // An earlier controller was recording the current meeting.
  void AdoptMeeting(const MeetingTracker& tracker);
  // `record` is null while it is unknown. Call it after each change of an input. `noted_max_join_time` is
  // that of a loss which an earlier controller has seen.
  void Update(const RecordingRecord* record, std::optional<WallTime> noted_max_join_time,
              MeetingTracker& tracker);

  // True if the record has no pending stop, and only the time of its last segment can tell when its meeting
  // was last in progress.
  bool NeedsLastActivityTime() const { return !is_in_progress_ && !is_armed_ && !pending_stop_; }
  // `max_join_time` is that of a loss which an earlier controller has seen.
  void SetLastActivityTime(WallTime time, std::optional<WallTime> max_join_time, WallTime now);

  // The participants, if there are any, belong to the recorded meeting.
  bool MayRecord() const { return is_in_progress_ || (pending_stop_ && !has_had_newcomers_); }
  bool IsInProgress() const { return is_in_progress_; }
  // Nobody has been in the call since the start request.
  bool IsArmed() const { return is_armed_; }
  // The binding that a record which is still armed must get.
  WallTime GetMeetingTime() const { return meeting_time_; }
  const std::optional<PendingStop>& GetPendingStop() const { return pending_stop_; }
  // Returns until when a join continues the meeting, if the tracker has seen its end.
  std::optional<WallTime> FindObservedMaxJoinTime() const {
    return pending_stop_ && is_end_observed_ ? std::optional(max_join_time_) : std::nullopt;
  }
  // When a meeting that was over before its binding had video.
  std::optional<WallTime> GetMissedVideoTime() const { return missed_video_time_; }

 private:
  void BindMeeting(WallTime armed_time, const MeetingTracker& tracker);
  void FollowMeeting(const MeetingTracker& tracker);
  void SetMeetingEnd(const MeetingTracker::Interval& interval);
  bool IsRecordedMeeting(const Meeting& meeting, const RecordingRecord* record) const;

  bool is_in_progress_ = false;
  int meeting_number_ = 0;  // The tracker's, while the meeting is in progress.
  bool is_armed_ = false;
  bool has_had_newcomers_ = false;  // Since the meeting was last in progress.
  // The start request for which this object has chosen the meeting, until the record is bound.
  std::optional<WallTime> accepted_armed_time_;
  WallTime meeting_time_;
  WallTime last_progress_time_;
  std::optional<PendingStop> pending_stop_;
  // `pending_stop_` is from the tracker. Otherwise a note can replace it with a later one.
  bool is_end_observed_ = false;
  WallTime first_join_time_;  // Of the interval whose end was observed.
  WallTime max_join_time_;    // Of a participant who continues the meeting of `pending_stop_`.
  std::optional<WallTime> missed_video_time_;
};

}  // namespace ronde
