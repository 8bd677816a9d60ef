#include "call/controller/meeting_tracker.h"

#include <algorithm>
#include <functional>

namespace ronde {
namespace {

// Any one of them keeps a waiting recording from the current meeting, so the oldest can be dropped.
constexpr size_t kMaxPastIntervalCount = 8;

}  // namespace

void MeetingTracker::HandleReport(const EdgeReport& report, bool detects_losses, WallTime now) {
  const Participant* earliest = nullptr;
  for (const Participant& participant : report.participants) {
    if (!participant.is_unconfirmed &&
        (earliest == nullptr || participant.GetMeeting().start_time < earliest->GetMeeting().start_time))
      earliest = &participant;
  }
  // A report can span an outage. In another order, a later stay would end a meeting that an earlier one
  // continues.
  std::multimap<WallTime, std::function<void()>> stays;
  for (const Departure& departure : report.departures)
    stays.emplace(departure.participant.GetMeeting().start_time, [&] { HandleDeparture(departure, now); });
  for (const Departure& loss : report.unreported_losses)
    stays.emplace(loss.participant.GetMeeting().start_time, [&] { HandleLateLoss(loss, now); });
  if (earliest != nullptr)
    stays.emplace(earliest->GetMeeting().start_time, [&] { AddPresence(*earliest, now); });
  for (const auto& [start_time, add_stay] : stays) add_stay();
  if (!detects_losses) {
    leave_times_.clear();
    return presences_.clear();
  }
  for (const Participant& participant : report.participants) {
    Presence& presence = presences_.try_emplace(participant.identity, Presence{now}).first->second;
    if (participant.is_unconfirmed) continue;
    presence = {now};
    if (const auto loss = report.loss_times.find(participant.id); loss != report.loss_times.end())
      presence.loss_time = std::min(loss->second, now);
  }
  if (now < next_pruning_time_) return;
  next_pruning_time_ = now + kResumeTimeout;
  std::erase_if(presences_,
                [&](const auto& entry) { return now - entry.second.last_seen_time > kResumeTimeout; });
  std::erase_if(leave_times_, [&](const auto& entry) { return now - entry.second > kResumeTimeout; });
}

void MeetingTracker::HandleDeparture(const Departure& departure, WallTime now) {
  const Participant& participant = departure.participant;
  if (departure.reason == DepartureReason::kReplaced) return;
  const WallTime time = std::min(departure.time.value_or(now), now);
  const auto presence = presences_.extract(participant.identity);
  const bool was_seen = !presence.empty();
  WallTime& leave_time = leave_times_[participant.identity];
  leave_time = std::max(leave_time, time);
  if (was_seen) last_leave_time_ = std::max(last_leave_time_, time);
  if (participant.is_unconfirmed) return;
  if (was_seen && presence.mapped().last_seen_time > time) CorrectLastPresenceTime();
  if (departure.reason == DepartureReason::kRemoved || departure.reason == DepartureReason::kCallEnded) {
    // An attempt of someone who was refused is not a meeting.
    if (was_seen && IsOccupied()) last_presence_time_ = std::max(last_presence_time_, time);
    return;
  }
  // An edge that could not reach a controller reports it late.
  if (was_seen && HandleLateLeave(participant.join_time, time)) return;
  if (AddEarlierMeeting(participant.join_time, time)) return;
  AddPresence(participant, time);
  last_leave_time_ = std::max(last_leave_time_, time);
  AddDepartedVideo(participant);
}

bool MeetingTracker::HandleLateLeave(WallTime join_time, WallTime leave_time) {
  const auto next = past_intervals_.upper_bound(join_time);
  if (next == past_intervals_.begin() || leave_time + kRejoinTimeout >= meeting_->start_time) return false;
  const auto is_lost = [this](const auto& entry) {
    return entry.second.last_seen_time < meeting_->start_time;
  };
  if (std::ranges::any_of(presences_, is_lost)) return false;
  // The edges report their leaves in any order.
  const WallTime next_join_time = next != past_intervals_.end() ? next->first : meeting_->start_time;
  for (const auto& [identity, time] : leave_times_) {
    if (time < next_join_time) leave_time = std::max(leave_time, time);
  }
  Interval& interval = std::prev(next)->second;
  interval.max_join_time = leave_time + kRejoinTimeout;
  interval.end = {leave_time, interval.max_join_time, StopReason::kParticipantsLeft};
  return true;
}

void MeetingTracker::CorrectLastPresenceTime() {
  if (!IsOccupied()) return;
  // `presences_` can lack participants until their edge's next report. The lower bound keeps a join in that
  // interval from beginning a new meeting.
  WallTime time =
      std::max({interval_.first_join_time, last_leave_time_, last_occupied_time_ - kResumeGracePeriod});
  for (const auto& [identity, presence] : presences_) time = std::max(time, presence.last_seen_time);
  last_presence_time_ = std::min(last_presence_time_, time);
}

void MeetingTracker::HandleLateLoss(const Departure& loss, WallTime now) {
  const Participant& participant = loss.participant;
  if (!loss.time || HasLeft(participant) || participant.join_time <= call_end_time_) return;
  const WallTime time = std::min(*loss.time + kResumeGracePeriod, now);
  if (meeting_ && time < meeting_->start_time)
    return AddPastInterval({participant.join_time, CreateLostStop(time), time});
  AddPresence(participant, time);
  AddDepartedVideo(participant);
  Presence& presence = presences_[participant.identity];
  if (presence.last_seen_time <= time) presence = {time, loss.time};
}

bool MeetingTracker::HasLeft(const Participant& participant) const {
  const auto leave = leave_times_.find(participant.identity);
  return leave != leave_times_.end() && leave->second >= participant.join_time;
}

void MeetingTracker::AddDepartedVideo(const Participant& participant) {
  if (!participant.sources.empty())
    interval_.departed_video_time =
        std::min(participant.join_time, interval_.departed_video_time.value_or(WallTime::max()));
}

bool MeetingTracker::AdoptState(const CallState& state, WallTime presence_time) {
  const std::vector<const Participant*> participants = state.ListParticipants();
  // Release 0.2.0 does not name the meeting.
  const auto confirmed = std::ranges::find(participants, false, &Participant::is_unconfirmed);
  if (!state.meeting && confirmed == participants.end() && state.participant_count <= participants.size())
    return false;
  const WallTime join_time = confirmed != participants.end() ? (*confirmed)->join_time : presence_time;
  presence_time = std::max(presence_time, join_time);
  if (AddEarlierMeeting(join_time, presence_time)) return false;
  for (const Participant* participant : participants) {
    if (!HasLeft(*participant)) presences_.try_emplace(participant->identity, Presence{presence_time});
  }
  AddPresence(state.meeting.value_or(Meeting{join_time}), join_time, presence_time);
  return true;
}

void MeetingTracker::AddPresence(const Participant& participant, WallTime presence_time) {
  AddPresence(participant.GetMeeting(), participant.join_time, presence_time);
}

void MeetingTracker::AddPresence(const Meeting& meeting, WallTime join_time, WallTime presence_time) {
  // A controller that is cut off keeps its roster, so only the reports show that a meeting went on.
  if (IsOccupied() && meeting.start_time > last_presence_time_ &&
      meeting.start_time > FindMaxJoinTimeAfterLosses().value_or(last_presence_time_ + kRejoinTimeout))
    EndMeeting(last_presence_time_);
  if (!meeting_ || (interval_.end && meeting.start_time > interval_.max_join_time)) {
    if (meeting_) AddPastInterval(interval_);
    meeting_ = meeting;
    interval_ = {join_time};
    ++meeting_number_;
  }
  interval_.end.reset();
  interval_.first_join_time = std::min(interval_.first_join_time, join_time);
  meeting_->is_recorded |= meeting.is_recorded;
  MergeMeeting(meeting.start_time);
  meeting_->is_excluded |= meeting.is_excluded && meeting.start_time == meeting_->start_time;
  last_presence_time_ = std::max(last_presence_time_, presence_time);
  last_occupied_time_ = std::max(last_occupied_time_, presence_time);
}

void MeetingTracker::MergeMeeting(WallTime time) {
  meeting_->is_excluded &= meeting_->start_time <= time;
  meeting_->start_time = std::min(meeting_->start_time, time);
  std::erase_if(past_intervals_, [&](const auto& entry) {
    if (time > entry.second.end->empty_time) return false;
    interval_.first_join_time = std::min(interval_.first_join_time, entry.first);
    return true;
  });
}

void MeetingTracker::SetOccupied(bool is_occupied, WallTime now) {
  if (!IsOccupied()) return;
  last_occupied_time_ = now;
  if (!is_occupied) EndMeeting(now);
}

std::optional<WallTime> MeetingTracker::FindMaxJoinTimeAfterLosses() const {
  std::optional<WallTime> loss_time;
  for (const auto& [identity, presence] : presences_) {
    if (!presence.loss_time && presence.last_seen_time + kRejoinTimeout >= last_presence_time_)
      return std::nullopt;
    loss_time = std::max(loss_time, presence.loss_time);
  }
  if (!loss_time) return std::nullopt;
  return std::max(
      {*loss_time + kMaxLossListingDuration, last_leave_time_ + kRejoinTimeout, last_presence_time_});
}

void MeetingTracker::EndMeeting(WallTime empty_time) {
  empty_time = std::min(empty_time, FindMaxJoinTimeAfterLosses().value_or(empty_time));
  PendingStop end{last_presence_time_, last_presence_time_ + kRejoinTimeout, StopReason::kParticipantsLeft};
  interval_.max_join_time = end.deadline;
  for (const auto& [identity, presence] : presences_) {
    const WallTime time = presence.last_seen_time;
    // The entry remains, because a resume can merge its meeting with this one.
    const bool is_of_earlier_meeting = !past_intervals_.empty() && time < meeting_->start_time;
    if (is_of_earlier_meeting || time <= call_end_time_ || time + kResumeTimeout <= end.deadline) continue;
    end = {empty_time, time + kResumeTimeout, StopReason::kParticipantsLost};
    // After a pause of this node, `empty_time` can be long after the last report.
    interval_.max_join_time = std::max(std::min(empty_time, last_presence_time_ + kRejoinTimeout),
                                       std::min(last_leave_time_, empty_time) + kRejoinTimeout);
  }
  interval_.end = end;
  last_occupied_time_ = end.empty_time;
}

bool MeetingTracker::AddEarlierMeeting(WallTime first_join_time, WallTime last_presence_time) {
  if (!meeting_ || last_presence_time + kRejoinTimeout >= meeting_->start_time) return false;
  AddPastInterval({first_join_time, CreateLostStop(last_presence_time), last_presence_time});
  return true;
}

void MeetingTracker::AddPastInterval(const Interval& interval) {
  Interval& entry = past_intervals_.try_emplace(interval.first_join_time, interval).first->second;
  if (entry.end->empty_time < interval.end->empty_time) entry = interval;
  if (past_intervals_.size() > kMaxPastIntervalCount) past_intervals_.erase(past_intervals_.begin());
}

const MeetingTracker::Interval* MeetingTracker::FindFirstMeeting(WallTime time) const {
  for (const auto& [first_join_time, interval] : past_intervals_) {
    if (interval.end->empty_time >= time) return &interval;
  }
  return meeting_ && (!interval_.end || interval_.end->empty_time >= time) ? &interval_ : nullptr;
}

const MeetingTracker::Interval* MeetingTracker::FindLastMeeting(WallTime time) const {
  if (meeting_ && interval_.first_join_time <= time) return &interval_;
  const auto next = past_intervals_.upper_bound(time);
  return next != past_intervals_.begin() ? &std::prev(next)->second : nullptr;
}

}  // namespace ronde
