#include "call/controller/meeting_tracker.h"

namespace ronde {

void MeetingTracker::SetRoster(std::optional<WallTime> earliest_join_time, bool has_resumed_participant,
                               WallTime now) {
  if (IsOccupied() || earliest_join_time) last_occupied_time_ = now;
  earliest_join_time_ = earliest_join_time;
  has_resumed_participant_ = has_resumed_participant;
}

void MeetingTracker::HandleReport(const EdgeReport& report, WallTime now) {
  for (const auto& [participant, reason] : report.departures) {
    // An attempt of someone who was refused is not a meeting.
    if (reason != DepartureReason::kRemoved && reason != DepartureReason::kCallEnded &&
        (!participant.is_unconfirmed || participant.generation > 1)) {
      departure_report_time_ = now;
      departed_join_time_ = std::max(departed_join_time_, participant.join_time);
      if (!participant.sources.empty())
        departed_sender_join_time_ = std::max(departed_sender_join_time_, participant.join_time);
    }
    if (reason != DepartureReason::kReplaced && last_seen_times_.erase(participant.identity) > 0)
      rejoin_start_time_ = now;
  }
  for (const Participant& participant : report.participants) {
    WallTime& last_seen_time = last_seen_times_.try_emplace(participant.identity, now).first->second;
    if (!participant.is_unconfirmed) last_seen_time = now;
  }
  if (now < next_pruning_time_) return;
  next_pruning_time_ = now + kResumeTimeout;
  std::erase_if(last_seen_times_, [&](const auto& entry) { return now - entry.second > kResumeTimeout; });
}

void MeetingTracker::AdoptState(const CallState& state, WallTime now) {
  for (const Participant* participant : state.ListParticipants())
    last_seen_times_.try_emplace(participant->identity, now);
  last_occupied_time_ = now;
  is_in_progress_ = true;
  pending_stop_.reset();
}

void MeetingTracker::Reset() {
  is_in_progress_ = is_armed_ = has_had_newcomers_ = false;
  accepted_armed_time_.reset();
  missed_video_time_.reset();
  pending_stop_.reset();
}

void MeetingTracker::Update(const RecordingRecord* record) {
  is_armed_ = record != nullptr && record->armed_time && record->armed_time != accepted_armed_time_;
  if (is_armed_) {
    pending_stop_.reset();
    // A meeting that began and ended while the call had no controller is known only from its departures.
    if (!IsOccupied() && last_occupied_time_ < *record->armed_time &&
        departed_join_time_ >= *record->armed_time) {
      last_occupied_time_ = std::max(departure_report_time_, departed_join_time_);
      if (departed_sender_join_time_ >= *record->armed_time) missed_video_time_ = departed_sender_join_time_;
    }
    is_in_progress_ = IsOccupied() || last_occupied_time_ >= *record->armed_time;
    if (!is_in_progress_) return;
    accepted_armed_time_ = record->armed_time;
    is_armed_ = false;
  }
  if (is_in_progress_ && !IsOccupied()) {
    is_in_progress_ = false;
    has_had_newcomers_ = false;
    pending_stop_ = CreatePendingStop();
  }
  if (is_in_progress_) return;
  if (!pending_stop_ && record != nullptr) pending_stop_ = record->pending_stop;
  if (!IsOccupied()) return;
  // A participant who resumes keeps the time of its first join.
  if (pending_stop_) {
    is_in_progress_ = *earliest_join_time_ <= GetMaxJoinTime();
  } else if (record != nullptr) {
    is_in_progress_ =
        has_resumed_participant_ ||
        *earliest_join_time_ <= record->meeting_time.value_or(record->start_time) + kRejoinTimeout;
  }
  has_had_newcomers_ = !is_in_progress_;
  if (is_in_progress_) pending_stop_.reset();
}

void MeetingTracker::SetLastActivityTime(WallTime time, WallTime now) {
  if (!NeedsLastActivityTime()) return;
  rejoin_start_time_ = time = std::min(time, now);
  pending_stop_ = {time, std::max(time + kResumeTimeout, now + kRejoinTimeout),
                   StopReason::kParticipantsLost};
}

WallTime MeetingTracker::GetMaxJoinTime() const {
  if (pending_stop_->reason == StopReason::kParticipantsLeft)
    return pending_stop_->empty_time + kRejoinTimeout;
  return std::max(pending_stop_->empty_time,
                  std::min(rejoin_start_time_, pending_stop_->empty_time) + kRejoinTimeout);
}

PendingStop MeetingTracker::CreatePendingStop() const {
  PendingStop stop{last_occupied_time_, last_occupied_time_ + kRejoinTimeout, StopReason::kParticipantsLeft};
  for (const auto& [identity, time] : last_seen_times_) {
    if (time + kResumeTimeout <= stop.deadline) continue;
    stop.deadline = time + kResumeTimeout;
    stop.reason = StopReason::kParticipantsLost;
  }
  // The roster can keep someone who has left for a grace period, as a participant of a failed edge.
  const TimeDelta roster_delay = last_occupied_time_ - std::max(rejoin_start_time_, WallTime());
  if (stop.reason == StopReason::kParticipantsLeft && roster_delay > 0s &&
      roster_delay <= kResumeGracePeriod + 1s) {
    stop.empty_time -= roster_delay;
    stop.deadline -= roster_delay;
  }
  return stop;
}

}  // namespace ronde
