#include "server/upgrade/backlog_replay.h"

#include <fmt/format.h>

#include <numeric>

#include "base/hash.h"
#include "call/state/call_record.h"
#include "gateway/webhook/event_format.h"

namespace ronde::legacy {
namespace {

class LogWriter {
 public:
  LogWriter(const CallId& call_id, EventLog& log, WallTime now) : call_id_(call_id), log_(log), now_(now) {}

  void AddEvent(const std::string& id, std::string_view type, const boost::json::object& fields) {
    log_.pending_events.push_back(
        {log_.next_sequence++, now_, FormatEvent(id, type, now_, call_id_, fields)});
  }

  void RemoveMember(ParticipantId participant_id, DepartureReason reason) {
    AddMemberEvent("left", participant_id, {{"reason", GetName(reason)}});
    log_.members.erase(participant_id);
    expiry_times_.erase(participant_id);
    if (reason != DepartureReason::kTimeout) departed_ids_.insert(participant_id);
    empty_time_ = now_;
    if (log_.members.empty() && reason == DepartureReason::kCallEnded) EndMeeting(GetName(reason));
  }

  void EndMeeting(std::string_view reason) {
    AddEvent(FormatEventId(std::exchange(log_.session_id, 0), "ended"), "call.ended", {{"reason", reason}});
  }

  // Applies the timeouts up to `time`.
  void AdvanceClock(WallTime time) {
    while (log_.session_id != 0 && (log_.members.empty() || !expiry_times_.empty())) {
      const auto first =
          std::ranges::min_element(expiry_times_, {}, [](const auto& entry) { return entry.second; });
      const WallTime due_time = log_.members.empty() ? empty_time_ + kEmptyMeetingTimeout : first->second;
      if (due_time >= time) break;
      now_ = std::max(now_, due_time);
      log_.members.empty() ? EndMeeting("empty") : RemoveMember(first->first, GetLossReason(first->first));
    }
    now_ = time;
  }

  DepartureReason GetLossReason(ParticipantId participant_id) const {
    return log_.members.at(participant_id).is_replaced ? DepartureReason::kReplaced
                                                       : DepartureReason::kTimeout;
  }

  void ApplyInput(const Backlog& backlog, size_t index) {
    AdvanceClock(backlog.id + backlog.inputs[index].offset);
    seed_ = ComputeHash(Serialize(std::tuple(backlog.id, backlog.owner, index)));
    const auto& input = backlog.inputs[index].change;
    if (const auto* report = std::get_if<Backlog::Report>(&input)) {
      ApplyReport(*report);
    } else if (const auto* silence = std::get_if<Backlog::Silence>(&input)) {
      const auto member = log_.members.find(silence->connection.first);
      if (member != log_.members.end() && member->second.generation == silence->connection.second)
        expiry_times_[member->first] = backlog.id + silence->last_report_offset + kParticipantTimeout;
    } else if (const auto* settings = std::get_if<Settings>(&input)) {
      for (const auto& [participant_id, member] : std::map(log_.members)) {
        if (settings->has_ended || settings->removed_identities.contains(member.identity))
          RemoveMember(participant_id,
                       settings->has_ended ? DepartureReason::kCallEnded : DepartureReason::kRemoved);
      }
    } else if (const auto* change = std::get_if<Backlog::SaveFaultChange>(&input)) {
      boost::json::object fields = {{"recording_id", change->recording_id}};
      if (log_.has_stopped_by_recording.try_emplace(change->recording_id).second)
        AddEvent(change->recording_id + "-started", "recording.started", fields);
      if (change->fault) fields["reason"] = GetName(*change->fault);
      const std::string_view action = change->fault ? "not_saving" : "saving";
      AddEvent(FormatEventId(GenerateEventId(0), action), fmt::format("recording.{}", action), fields);
    } else {
      empty_time_ = backlog.id + std::get<Backlog::Pause>(input).end_offset;
      for (auto& [participant_id, time] : expiry_times_)
        time = std::max(time, empty_time_ + kParticipantTimeout);
    }
  }

 private:
  uint64_t GenerateEventId(uint64_t key) const {
    return ComputeHash(Serialize(std::tuple(call_id_, seed_, key)));
  }

  void AddMemberEvent(std::string_view action, ParticipantId participant_id, boost::json::object fields) {
    const EventLog::Member& member = log_.members.at(participant_id);
    fields["participant_id"] = ToInteger(participant_id);
    fields["identity"] = member.identity;
    fields["name"] = member.name;
    AddEvent(FormatEventId(member.join_event_id, action), fmt::format("participant.{}", action), fields);
  }

  // The departures go first, so that a `left` precedes the next `joined` of its identity.
  void ApplyReport(const Backlog::Report& report) {
    for (const auto& [participant, reason] : report.departures) {
      // A session can be shorter than the time between two reports.
      if (reason == DepartureReason::kLeft) AddMember(participant);
      const auto member = log_.members.find(participant.id);
      if (member == log_.members.end() || member->second.generation > participant.generation) continue;
      if (reason != DepartureReason::kReplaced) {
        RemoveMember(participant.id, reason);
      } else {
        // It may have resumed on another node.
        member->second.is_replaced = true;
        expiry_times_[participant.id] = now_ + kResumeGracePeriod;
      }
    }
    for (const Participant& participant : report.participants) AddMember(participant);
  }

  void AddMember(const Participant& participant) {
    if (participant.is_dialling || departed_ids_.contains(participant.id)) return;
    if (!log_.members.contains(participant.id)) {
      const auto predecessor = std::ranges::find(log_.members, participant.identity,
                                                 [](const auto& entry) { return entry.second.identity; });
      if (predecessor != log_.members.end()) RemoveMember(predecessor->first, DepartureReason::kReplaced);
      const boost::json::object fields = {{"is_resumed", participant.IsResumed()}};
      if (log_.session_id == 0) {
        log_.session_id = GenerateEventId(0) | 1;
        AddEvent(FormatEventId(log_.session_id, "started"), "call.started", fields);
      }
      log_.members[participant.id] = {GenerateEventId(ToInteger(participant.id)), 0, participant.identity,
                                      participant.name};
      AddMemberEvent("joined", participant.id, fields);
    }
    EventLog::Member& member = log_.members.at(participant.id);
    if (participant.generation < member.generation) return;
    member.generation = participant.generation;
    member.is_replaced = false;
    expiry_times_.erase(participant.id);
  }

  const CallId& call_id_;
  EventLog& log_;
  WallTime now_;
  WallTime empty_time_;
  uint64_t seed_ = 0;
  // Of the members that no edge reports.
  std::map<ParticipantId, WallTime> expiry_times_;
  std::set<ParticipantId> departed_ids_;
};

}  // namespace

EventLog ReplayBacklog(const CallId& call_id, const Backlog& backlog) {
  EventLog log{.version = {0, backlog.inputs.size()}, .id = backlog.id};
  LogWriter writer(call_id, log, backlog.id);
  std::vector<size_t> indexes(backlog.inputs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return backlog.inputs[index].offset; });
  for (const size_t index : indexes) writer.ApplyInput(backlog, index);
  writer.AdvanceClock(backlog.id + backlog.duration);
  return log;
}

void EndInterruptedMeeting(const CallId& call_id, EventLog& log, WallTime now) {
  if (log.session_id == 0) return;
  LogWriter writer(call_id, log, now);
  writer.AddEvent(FormatEventId(log.session_id, "recovered"), "call.recovered", {});
  while (!log.members.empty())
    writer.RemoveMember(log.members.begin()->first, writer.GetLossReason(log.members.begin()->first));
  writer.EndMeeting("empty");
}

}  // namespace ronde::legacy
