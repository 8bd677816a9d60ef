#include "call/controller/meeting_binding.h"

#include <algorithm>

namespace ronde {
namespace {

// Returns how long after the `empty_time` of the pending stop of `record` a join continues the meeting.
TimeDelta GetRejoinDuration(const RecordingRecord& record) {
  const PendingStop& stop = *record.pending_stop;
  if (stop.reason == StopReason::kParticipantsLeft) return kRejoinTimeout;
  // A stop from the note of an unsaved first meeting has the time at which its author failed, so it lacks the
  // grace period of the lost connections.
  return record.ledgers.empty() && stop == CreateLostStop(stop.empty_time) ? kResumeGracePeriod : 0s;
}

}  // namespace

std::optional<WallTime> FindArmedTime(const RecordingRecord& record) {
  if (record.armed_time || record.stop_time) return record.armed_time;
  // Release 0.1.0 stored neither `armed_time` nor `meeting_time`.
  const bool has_had_meeting =
      record.meeting_time || record.video_start_time || record.pending_stop || !record.ledgers.empty();
  return has_had_meeting ? std::nullopt : std::optional(record.start_time);
}

void MeetingBinding::AdoptMeeting(const MeetingTracker& tracker) {
  FollowMeeting(tracker);
  has_had_newcomers_ = false;
}

void MeetingBinding::FollowMeeting(const MeetingTracker& tracker) {
  is_in_progress_ = true;
  meeting_number_ = tracker.GetMeetingNumber();
  last_progress_time_ = tracker.GetMeeting()->start_time;
  pending_stop_.reset();
}

void MeetingBinding::SetMeetingEnd(const MeetingTracker::Interval& interval) {
  is_in_progress_ = has_had_newcomers_ = false;
  pending_stop_ = interval.end;
  is_end_observed_ = true;
  first_join_time_ = interval.first_join_time;
  max_join_time_ = interval.max_join_time;
}

void MeetingBinding::BindMeeting(WallTime armed_time, const MeetingTracker& tracker) {
  const MeetingTracker::Interval* interval = tracker.FindFirstMeeting(armed_time);
  is_armed_ = interval == nullptr;
  if (is_armed_) {
    is_in_progress_ = false;
    return pending_stop_.reset();
  }
  accepted_armed_time_ = armed_time;
  meeting_time_ = std::max(armed_time, interval->first_join_time);
  if (!interval->end) return FollowMeeting(tracker);
  SetMeetingEnd(*interval);
  missed_video_time_ = interval->departed_video_time;
}

void MeetingBinding::Update(const RecordingRecord* record, std::optional<WallTime> noted_max_join_time,
                            MeetingTracker& tracker) {
  const std::optional<WallTime> armed_time = record != nullptr ? FindArmedTime(*record) : std::nullopt;
  is_armed_ = false;
  if (armed_time) {
    // Only release 0.2.0 arms a bound recording again, and has then promised the next meeting.
    if (!accepted_armed_time_ || (record->meeting_time && armed_time != accepted_armed_time_))
      BindMeeting(*armed_time, tracker);
    if (is_armed_) return;
  } else if (record != nullptr && std::exchange(accepted_armed_time_, std::nullopt) && record->pending_stop &&
             record->pending_stop->empty_time + kRejoinTimeout < meeting_time_) {
    // The note of an earlier meeting has won the compare-and-swap.
    is_in_progress_ = false;
    pending_stop_.reset();
  }

  if (is_in_progress_ && (tracker.GetMeetingNumber() != meeting_number_ || !tracker.IsOccupied())) {
    const MeetingTracker::Interval* interval = tracker.FindFirstMeeting(last_progress_time_);
    if (interval != nullptr && interval->end) {
      SetMeetingEnd(*interval);
    } else {
      is_in_progress_ = tracker.IsOccupied() && tracker.GetMeeting()->start_time <= last_progress_time_;
    }
  }
  // The leave of a participant who counted as lost can be reported after the next meeting has begun.
  if (pending_stop_ && is_end_observed_ && pending_stop_->reason == StopReason::kParticipantsLost) {
    const MeetingTracker::Interval* interval = tracker.FindLastMeeting(first_join_time_);
    if (interval != nullptr && interval->end && interval->end->reason == StopReason::kParticipantsLeft) {
      pending_stop_ = interval->end;
      max_join_time_ = interval->max_join_time;
    }
  }
  if (!is_in_progress_ && record != nullptr && record->pending_stop &&
      (!pending_stop_ ||
       (!is_end_observed_ && pending_stop_->empty_time < record->pending_stop->empty_time))) {
    is_end_observed_ = false;
    pending_stop_ = record->pending_stop;
    max_join_time_ = pending_stop_->empty_time + GetRejoinDuration(*record);
    // The pending stop does not say whether the last participant left after another was lost.
    if (noted_max_join_time && *noted_max_join_time <= pending_stop_->empty_time + kRejoinTimeout)
      max_join_time_ = std::max(max_join_time_, *noted_max_join_time);
  }
  // A participant's start is bound at once, and can be stored after the last leave.
  if (!is_in_progress_ && !pending_stop_ && record != nullptr && record->meeting_time == record->start_time &&
      !record->video_start_time) {
    const MeetingTracker::Interval* interval = tracker.FindLastMeeting(record->start_time);
    if (interval != nullptr && interval->end &&
        interval->end->empty_time >= record->start_time - kRejoinTimeout)
      SetMeetingEnd(*interval);
  }
  if (!tracker.IsOccupied()) return;
  const bool is_recorded = is_in_progress_ || IsRecordedMeeting(*tracker.GetMeeting(), record);
  has_had_newcomers_ = !is_recorded;
  if (!is_recorded) return;
  // From now on the participants carry the proof.
  if (record != nullptr && !armed_time)
    tracker.MergeMeeting(record->meeting_time.value_or(record->start_time));
  FollowMeeting(tracker);
}

bool MeetingBinding::IsRecordedMeeting(const Meeting& meeting, const RecordingRecord* record) const {
  if (pending_stop_ && (is_end_observed_ || !meeting.is_excluded))
    return meeting.start_time <= max_join_time_;
  if (record == nullptr) return false;
  return meeting.start_time <=
         (accepted_armed_time_ ? meeting_time_ : record->meeting_time.value_or(record->start_time));
}

void MeetingBinding::SetLastActivityTime(WallTime time, std::optional<WallTime> max_join_time, WallTime now) {
  if (!NeedsLastActivityTime()) return;
  is_end_observed_ = false;
  pending_stop_ = CreateLostStop(std::min(time, now));
  pending_stop_->deadline = std::max(pending_stop_->deadline, now + kRejoinTimeout);
  // Without a note, only a join that would continue the meeting after a loss as well as after a leave is
  // recorded.
  max_join_time_ = max_join_time.value_or(pending_stop_->empty_time + kMaxLossListingDuration);
}

}  // namespace ronde
