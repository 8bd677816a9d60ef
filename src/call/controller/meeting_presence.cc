#include "call/controller/meeting_presence.h"

#include "call/protocol/breakout_id.h"
#include "call/protocol/pin_identity.h"

namespace ronde {

void MeetingPresence::RunMaintenance(const CallRecord& record, const std::optional<Meeting>& meeting) {
  const std::optional<Absence> absence =
      meeting && !record.settings.moves.empty() ? FindAbsence(record, *meeting) : std::nullopt;
  if (!absence) return breakouts_.RunMaintenance({}, {});
  breakouts_.RunMaintenance(breakouts_.ListMovedIdentities(record, meeting->end_sequence),
                            GetMaxOriginTime(*absence));
}

// A new join in a breakout has the timeout of one in this call.
WallTime MeetingPresence::GetMaxOriginTime(const Absence& absence) const {
  const WallTime time = std::min(absence.empty_time, absence.max_join_time - kResumeGracePeriod);
  // During an outage of etcd, the meeting's last leave does not include the presence in the breakouts.
  return std::max(time, breakouts_.FindPresenceTime().value_or(time)) + kRejoinTimeout;
}

bool MeetingPresence::IsFromMeeting(const CallRecord& record, const Meeting& meeting,
                                    const Participant& follower) const {
  const std::optional<Absence> absence = FindAbsence(record, meeting);
  // An edge of release 0.3.0 reports no origin.
  return !absence || !follower.origin_time || *follower.origin_time <= GetMaxOriginTime(*absence);
}

std::optional<Absence> MeetingPresence::FindAbsence(const CallRecord& record, const Meeting& meeting) const {
  const WallTime now = context_.scheduler.GetWallTime();
  std::optional<WallTime> loss_time;
  WallTime max_join_time;
  for (const auto& [participant_id, session] : record.GetSessions()) {
    if (!meeting.includes(session)) continue;
    const PresenceTracker::Presence presence = presence_.GetPresence(participant_id);
    if (!presence.loss_time) return std::nullopt;
    const WallTime time = presence_.ToWallTime(*presence.loss_time);
    // It belongs to an earlier meeting, unless the clock has stepped back since the start.
    if (time + kResumeGracePeriod < meeting.start_time && meeting.start_time <= now) continue;
    loss_time = std::max(loss_time.value_or(time), time);
    const WallTime presence_time = presence.is_inherited ? meeting.inherited_time : time;
    if (presence_time <= now + kMaxMeetingClockError)
      max_join_time = std::max(max_join_time, presence_time + kResumeGracePeriod);
  }
  const std::optional<RecordedLeave>& leave = meeting.last_leave;
  std::optional<WallTime> leave_time = leave ? std::optional(leave->time) : std::nullopt;
  if (!loss_time) leave_time = std::min(leave_time.value_or(record.head.presence_time), now);
  if (leave_time > now + kMaxMeetingClockError) leave_time.reset();
  Absence absence{std::max(loss_time, leave_time).value(), max_join_time};
  if (leave_time) {
    absence.stop_deadline = *leave_time + meeting.leave_timeout;
    absence.max_join_time =
        std::max(max_join_time, absence.stop_deadline - (leave ? leave->time - leave->certain_time : 0s));
  }
  if (loss_time && *loss_time + meeting.loss_timeout > absence.stop_deadline) {
    absence.stop_deadline = *loss_time + meeting.loss_timeout;
    absence.reason = StopReason::kParticipantsLost;
  }
  return absence;
}

// A participant's own return is less doubtful than another's arrival, so it has the latest time at which its
// earlier session can have left.
std::optional<TimeDelta> MeetingPresence::FindRejoinExtension(const CallRecord& record,
                                                              const Meeting& meeting,
                                                              const std::string& identity) const {
  if (const SessionRecord* room = record.FindRoom(identity, meeting.includes);
      room != nullptr && (room->dialog->term > 0 || context_.membership.IsRevoked(room->dialog->owner)))
    return kResumeTimeout - kResumeGracePeriod;
  // A room with a PIN has a new identity, which no move forwards to its breakout.
  const auto is_same_caller = [&](const std::string& room) { return IsSameCaller(room, identity); };
  if (!identity.empty() && std::ranges::any_of(breakouts_.GetLostRooms(), is_same_caller))
    return kResumeTimeout - kResumeGracePeriod;
  if (const SessionRecord* predecessor = record.FindSession(identity);
      predecessor != nullptr && meeting.includes(*predecessor))
    return kRejoinTimeout - kResumeGracePeriod;
  return std::nullopt;
}

TimeDelta MeetingPresence::GetLeaverExtension(const CallRecord& record, const Meeting& meeting,
                                              const std::string& identity) const {
  const std::optional<RecordedLeave>& leave = meeting.last_leave;
  if (!leave) return {};
  const auto move = record.settings.moves.find(identity);
  const bool is_leaver = (!identity.empty() && IsSameCaller(leave->identity, identity)) ||
                         (move != record.settings.moves.end() && !move->second.has_returned);
  return is_leaver ? leave->time - leave->certain_time : TimeDelta();
}

std::optional<RecordedLeave> MeetingPresence::FindProlongation(const CallRecord& record,
                                                               const Meeting& meeting) const {
  const RefusedJoins& refused_joins = presence_.GetRefusedJoins();
  const std::optional<WallTime> breakout_time = breakouts_.FindPresenceTime();
  if ((refused_joins.IsEmpty() && !breakout_time) || !FindAbsence(record, meeting)) return std::nullopt;
  const WallTime now = context_.scheduler.GetWallTime();
  const bool has_leave = meeting.last_leave && meeting.last_leave->time <= now;
  const WallTime leave_time = has_leave ? meeting.last_leave->time : std::min(meeting.start_time, now);
  std::optional<RecordedLeave> latest;
  const auto add_time = [&](WallTime time, const std::string& identity) {
    // Only current presence can show that the sessions of a later meeting belong to this one.
    const bool is_outdated = meeting.end_sequence != UINT64_MAX && time + kResumeGracePeriod < now;
    if (time <= (latest ? latest->time : leave_time) || time > now || is_outdated) return;
    // As after a loss, another identity has only the grace period.
    latest = {time, time + kResumeGracePeriod - meeting.leave_timeout, identity};
  };
  const auto add_refused_joins = [&](const std::string& identity, WallTime departure_time) {
    const std::optional<RefusedJoins::Series> series = refused_joins.FindSeries(identity, departure_time);
    if (series && series->last_time > departure_time) add_time(series->last_time, identity);
  };
  if (breakout_time) add_time(*breakout_time, {});
  if (refused_joins.IsEmpty()) return latest;
  for (const auto& [participant_id, session] : record.GetSessions()) {
    const PresenceTracker::Presence presence = presence_.GetPresence(participant_id);
    if (!presence.loss_time || !meeting.includes(session)) continue;
    add_refused_joins(session.identity, presence.is_inherited ? meeting.inherited_time
                                                              : presence_.ToWallTime(*presence.loss_time));
  }
  if (!has_leave) return latest;
  add_refused_joins(meeting.last_leave->identity, leave_time);
  for (const auto& [call_id, identities] : breakouts_.ListMovedIdentities(record, meeting.end_sequence)) {
    for (const std::string& identity : identities) add_refused_joins(identity, leave_time);
  }
  return latest;
}

bool MeetingPresence::AwaitsBreakouts(const CallRecord& record, const Meeting& meeting) const {
  // A recall into an empty call closes a session in the breakout, whose lost client may still follow it.
  const auto is_recalled = [&](const auto& entry) {
    const Move& move = entry.second;
    return move.recall_time && move.return_number < move.sequence && move.sequence < meeting.end_sequence &&
           IsBreakout(move.destination) && !record.settings.removals.contains(entry.first) &&
           meeting.last_leave && meeting.last_leave->time <= *move.recall_time + kResumeGracePeriod &&
           std::chrono::abs(context_.scheduler.GetWallTime() - *move.recall_time) < meeting.loss_timeout;
  };
  return std::ranges::any_of(record.settings.moves, is_recalled) ||
         (breakouts_.HasRecentLoss(meeting.loss_timeout) &&
          !breakouts_.ListMovedIdentities(record, meeting.end_sequence).empty());
}

bool MeetingPresence::AreBreakoutsKnown(const CallRecord& record, const Meeting& meeting) const {
  return breakouts_.IsPresenceKnown() || breakouts_.ListMovedIdentities(record, meeting.end_sequence).empty();
}

bool MeetingPresence::AreBreakoutsKnownSince(const CallRecord& record, const Meeting& meeting,
                                             Timestamp time) const {
  return breakouts_.IsPresenceKnownSince(time) ||
         breakouts_.ListMovedIdentities(record, meeting.end_sequence).empty() ||
         !FindAbsence(record, meeting);
}

bool MeetingPresence::IsInBreakouts(const CallRecord& record, Meeting meeting) const {
  const auto is_recent = [now = context_.scheduler.GetWallTime()](WallTime time) {
    return std::chrono::abs(now - time) < kResumeGracePeriod;
  };
  // The last leave was a move whose participant may not have arrived yet.
  if (meeting.last_leave && is_recent(meeting.last_leave->time)) {
    for (const auto& [call_id, identities] : breakouts_.ListMovedIdentities(record, meeting.end_sequence)) {
      if (identities.contains(meeting.last_leave->identity)) return true;
    }
  }
  const std::optional<WallTime> presence_time = breakouts_.FindPresenceTime();
  meeting.loss_timeout = kResumeGracePeriod;
  return presence_time && is_recent(*presence_time) &&
         (breakouts_.HasConnectedParticipant() || AwaitsBreakouts(record, meeting));
}

}  // namespace ronde
