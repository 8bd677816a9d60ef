#include "call/controller/presence_tracker.h"

#include <algorithm>

#include "call/state/call_store.h"

namespace ronde {
namespace {

// An edge reports this often, so a connection can have lasted this long after its last report.
constexpr TimeDelta kReportInterval = 1s;
// A session whose edge is silent for this long is lost.
constexpr TimeDelta kSilentReportTimeout = 3s;
// A longer interval between two runs of the maintenance is a pause of this process.
constexpr TimeDelta kMaxMaintenanceInterval = 2s;

bool HasTimeout(const CallRecord& record, ParticipantId participant_id, uint64_t sequence) {
  const SessionRecord* session = record.FindSession(participant_id);
  return session != nullptr && session->timeout && session->timeout->sequence == sequence;
}

}  // namespace

WallTime PresenceTracker::ToWallTime(Timestamp time) const {
  return context_.scheduler.GetWallTime() - (context_.scheduler.GetNow() - time);
}

Timestamp PresenceTracker::ToPastTimestamp(WallTime time) const {
  return context_.scheduler.GetNow() - std::max(context_.scheduler.GetWallTime() - time, TimeDelta());
}

bool PresenceTracker::IsTakeoverPrompt() const {
  return takeover_time_ - takeover_availability_time_ >= kRejoinTimeout;
}

void PresenceTracker::HandleRecord(const CallRecord& record, const CallChanges* changes) {
  const Timestamp now = context_.scheduler.GetNow();
  // A call that had no head was inherited from a lost cell, and its edges could not report before.
  if (std::exchange(is_head_absent_, record.head.sequence == 0) && changes == nullptr) {
    listening_start_time_ = takeover_time_ = now;
    takeover_availability_time_ = context_.availability_time;
  }
  if (changes != nullptr) {
    for (const auto& [participant_id, session] : changes->sessions) {
      if (session) {
        entries_.try_emplace(participant_id, Entry{.report_time = now});
      } else {
        entries_.erase(participant_id);
        leaves_.erase(participant_id);
        qualities_.erase(participant_id);
      }
    }
    return;
  }
  std::erase_if(entries_, [&](const auto& entry) { return record.FindSession(entry.first) == nullptr; });
  for (const auto& [participant_id, session] : record.GetSessions()) {
    const Timestamp time = session.timeout ? ToPastTimestamp(session.timeout->loss_time) : now;
    entries_.try_emplace(participant_id, Entry{.report_time = time, .presence = {time, !session.timeout}});
  }
}

bool PresenceTracker::HandleConnection(const CallRecord& record, const Participant& participant,
                                       std::optional<TimeDelta> loss_age) {
  Entry& entry = entries_.at(participant.id);
  if (participant.generation < entry.generation) return false;
  const Timestamp time = context_.scheduler.GetNow() - loss_age.value_or(TimeDelta());
  if (participant.is_unconfirmed) {
    entry.presence.loss_time = GetPresence(participant.id).loss_time.value_or(time);
  } else {
    entry.presence = {loss_age ? std::optional(time) : std::nullopt};
    if (const std::optional<SessionTimeout>& timeout = record.FindSession(participant.id)->timeout;
        timeout && !loss_age)
      resumed_timeouts_[participant.id] = timeout->sequence;
  }
  entry.edge_node = participant.edge_node;
  entry.generation = participant.generation;
  entry.join_time = participant.join_time;
  entry.report_time = time;
  return !entry.presence.loss_time;
}

std::optional<LeaveCall> PresenceTracker::HandleDeparture(const CallRecord* record,
                                                          const Departure& departure) {
  if (departure.refused_identity) HandleRefusedJoin(*departure.refused_identity, departure.age);
  const auto entry = entries_.find(departure.participant_id);
  const SessionRecord* session = record != nullptr ? record->FindSession(departure.participant_id) : nullptr;
  // A client's own leave ends its session on any connection. A node also infers a room's leave from errors.
  const bool is_inferred =
      departure.type != Departure::Type::kLeave || (session != nullptr && session->dialog);
  if (is_inferred && entry != entries_.end() && entry->second.generation > departure.generation)
    return std::nullopt;
  if (departure.quality)
    HandleQuality(departure.participant_id, {departure.generation, *departure.quality, /*is_final=*/true});
  if (departure.type == Departure::Type::kLoss) {
    const Timestamp time = context_.scheduler.GetNow() - departure.age;
    if (record == nullptr || entry != entries_.end())
      entries_[departure.participant_id] = {
          std::nullopt, departure.generation, time, {time}, FindJoinTime(departure.participant_id)};
    return std::nullopt;
  }
  const LeaveCall leave{departure.participant_id, context_.scheduler.GetWallTime() - departure.age,
                        departure.type == Departure::Type::kUnadmitted, departure.uncertainty};
  return leaves_[departure.participant_id] = leave;
}

void PresenceTracker::HandleQuality(ParticipantId participant_id, const QualitySample& sample) {
  QualitySample& latest = qualities_[participant_id];
  if (std::pair(sample.generation, sample.is_final) >= std::pair(latest.generation, latest.is_final))
    latest = sample;
}

std::optional<QualitySample> PresenceTracker::FindQuality(ParticipantId participant_id) const {
  const auto sample = qualities_.find(participant_id);
  if (sample == qualities_.end()) return std::nullopt;
  const auto entry = entries_.find(participant_id);
  if (entry != entries_.end() && entry->second.generation > sample->second.generation) return std::nullopt;
  if (!sample->second.is_final && GetPresence(participant_id).loss_time) return std::nullopt;
  return sample->second;
}

PresenceTracker::Presence PresenceTracker::GetPresence(ParticipantId participant_id) const {
  const auto found = entries_.find(participant_id);
  if (found == entries_.end()) return {};
  const Entry& entry = found->second;
  const Timestamp now = context_.scheduler.GetNow();
  const bool is_silent = now - entry.report_time >= kSilentReportTimeout ||
                         (entry.edge_node && context_.membership.IsRevoked(*entry.edge_node));
  if (entry.presence.loss_time || !is_silent) return entry.presence;
  return {std::min(now, entry.report_time + kReportInterval)};
}

std::optional<WallTime> PresenceTracker::FindJoinTime(ParticipantId participant_id) const {
  const auto entry = entries_.find(participant_id);
  return entry != entries_.end() ? entry->second.join_time : std::nullopt;
}

bool PresenceTracker::IsPresent(ParticipantId participant_id) const {
  const Presence presence = GetPresence(participant_id);
  return !presence.loss_time ||
         (!presence.is_inherited && context_.scheduler.GetNow() - *presence.loss_time < kResumeGracePeriod);
}

bool PresenceTracker::HasListenedFor(TimeDelta duration) const {
  const Timestamp now = context_.scheduler.GetNow();
  return now - listening_start_time_ >= duration && now - maintenance_time_ < kMaxMaintenanceInterval;
}

bool PresenceTracker::HasTimedOut(const Entry& entry) const {
  return context_.scheduler.GetNow() - entry.report_time >= kParticipantTimeout;
}

void PresenceTracker::RunMaintenance(const CallRecord& record) {
  const Timestamp now = context_.scheduler.GetNow();
  if (now - std::exchange(maintenance_time_, now) >= kMaxMaintenanceInterval ||
      !context_.membership.HasAuthority())
    listening_start_time_ = now;
  std::erase_if(leaves_, [&](const auto& entry) { return record.FindSession(entry.first) == nullptr; });
  std::erase_if(qualities_, [&](const auto& entry) { return record.FindSession(entry.first) == nullptr; });
  std::erase_if(resumed_timeouts_,
                [&](const auto& entry) { return !HasTimeout(record, entry.first, entry.second); });
  refused_joins_.RunMaintenance(context_.scheduler.GetWallTime());
  timed_out_ids_.clear();
  for (const auto& [participant_id, entry] : entries_) {
    if (HasTimedOut(entry) &&
        (!record.FindSession(participant_id)->timeout || now - entry.report_time >= kResumeTokenLifetime))
      timed_out_ids_.push_back(participant_id);
  }
}

void PresenceTracker::ListDueCommands(const CallRecord& record, std::vector<CallCommand>& commands) const {
  const auto has_capacity = [&] { return commands.size() < CallStore::kMaxDueCount; };
  for (const auto& [participant_id, sequence] : resumed_timeouts_) {
    if (HasTimeout(record, participant_id, sequence) && has_capacity())
      commands.push_back({ResumeSession{participant_id}});
  }
  // The departures of an outage are reported in the order of their times.
  std::multimap<WallTime, CallCommand> departures;
  for (const auto& [participant_id, leave] : leaves_) {
    if (record.FindSession(participant_id) != nullptr) departures.emplace(leave.time, CallCommand{leave});
  }
  const Timestamp now = context_.scheduler.GetNow();
  for (const ParticipantId participant_id : timed_out_ids_) {
    const SessionRecord* session = record.FindSession(participant_id);
    const auto entry = entries_.find(participant_id);
    if (session == nullptr || entry == entries_.end() || !HasTimedOut(entry->second) ||
        HasLeft(participant_id))
      continue;
    const WallTime loss_time = ToWallTime(entry->second.report_time);
    if (!session->timeout && HasListenedFor(kParticipantTimeout)) {
      departures.emplace(loss_time + kParticipantTimeout,
                         CallCommand{TimeOutSession{participant_id, loss_time}});
    } else if (session->timeout && now - entry->second.report_time >= kResumeTokenLifetime) {
      departures.emplace(loss_time, CallCommand{LeaveCall{participant_id, loss_time}});
    }
  }
  for (auto& [time, command] : departures) {
    if (has_capacity()) commands.push_back(std::move(command));
  }
  if (!commands.empty()) return;
  // After a step of the clock in either direction, the meeting ends at once.
  if (record.head.meeting_number != 0 && record.GetOpenSessionCount() == 0 &&
      std::chrono::abs(context_.scheduler.GetWallTime() - record.head.presence_time) >= kEmptyMeetingTimeout)
    commands.push_back({CloseMeeting()});
}

}  // namespace ronde
