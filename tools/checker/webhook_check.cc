// Replays a call's events in the order of their first arrival, against what its clients and API users did.

#include <ranges>
#include <set>

#include "tools/checker/call_log_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// From docs/integrate/webhooks.md.
constexpr TimeDelta kSessionTimeout = 20s;
constexpr TimeDelta kEmptyCallTimeout = 5s;
// A node can notice the loss of a connection this long before its client does.
constexpr TimeDelta kDetectionSkew = 1s;
// Nodes are sampled at least this often.
constexpr TimeDelta kMaxSampleDelay = 1s;

class WebhookCheck {
 public:
  WebhookCheck(const CallLog& log, const ClusterTimeline& cluster, PromiseFindings& findings)
      : log_(log), cluster_(cluster), findings_(findings) {}

  void ApplyEvent(const LoggedEvent& event) {
    if (event.type == "call.started") {
      Require(!std::exchange(is_started_, true), event, "follows another start");
      has_participant_ = false;
    } else if (event.type == "call.ended") {
      ApplyCallEnd(event);
    } else if (event.type == "participant.joined") {
      ApplyJoin(event);
    } else if (event.type == "participant.left") {
      ApplyLeave(event);
    } else if (event.type == "recording.started") {
      Require(recording_states_.try_emplace(event.recording_id, "").second, event,
              "is not its recording's first event");
      Require(log_.is_recording_requested.IsPossible(true, 0s, event.time), event, "was not requested");
      first_participants_[event.recording_id] = open_participants_;
    } else if (event.type == "recording.stopped") {
      ApplyRecordingStop(event);
    } else if (event.type.starts_with("recording.")) {
      Require(recording_states_.contains(event.recording_id), event, "precedes its recording's start");
    } else if (log_.hosted && event.type == "stream.updated") {
      Require(log_.hosted->stream_time <= event.time, event, "was not requested");
    } else if (log_.hosted && event.type == "call.updated") {
      Require(log_.hosted->update_time <= event.time, event, "was not requested");
    } else if (log_.hosted && (event.type == "participant.updated" || event.type == "participant.admitted")) {
      Require(IsOpen(event), event, "is for no open session");
      Require(GetHostedIdentity(event).update_time <= event.time, event, "was not requested");
    } else {
      // No workload reaches the limits that `events.lost` announces.
      Require(event.type == "call.recovered", event, "is unexpected");
    }
  }

  // Later events of what began before the restore have no order, and only those of the backup must arrive.
  void ApplyRestore() {
    for (const auto& [participant_id, reason] : leave_reasons_) {
      const auto is_early_join = [&, id = participant_id](const LoggedEvent& event) {
        return event.participant_id == id && event.time < log_.restore->backup_time;
      };
      const auto is_leave = [id = participant_id](const LoggedEvent& event) {
        return event.participant_id == id && event.type == "participant.left";
      };
      const auto join = std::ranges::find_if(log_.events, is_early_join);
      if (join != log_.events.end())
        Require(std::ranges::any_of(log_.events, is_leave), *join, "has no leave after a restore");
    }
    for (const auto& [id, recording] : log_.recordings) {
      if (WasActiveAtRestore(id, recording)) restored_recording_ids_.push_back(id);
    }
    is_restored_ = true;
    is_started_ = false;
    open_participants_.clear();
    recording_states_.clear();
  }

  bool IsCheckedAfterRestore(const LoggedEvent& event) const {
    const LoggedSession* session = log_.FindSession(event.participant_id);
    return (session != nullptr && !PredatesRestore(*session)) ||
           (!event.recording_id.empty() && !PredatesRestore(event.recording_id));
  }

  void CheckCompleteness(RunTime time) {
    const auto require = [&](bool holds, std::string_view subject, std::string_view type) {
      findings_.CheckFact(holds, time, [&] {
        return fmt::format("call={} {}: {} never arrived", log_.call_id, subject, type);
      });
    };
    require(!is_started_, "meeting", "call.ended");
    for (const auto& [identity, participant_id] : open_participants_)
      require(false, identity, "participant.left");
    for (const auto& [participant_id, session] : log_.sessions) {
      if (session.admitted_time && !PredatesRestore(session))
        require(leave_reasons_.contains(participant_id),
                fmt::format("{} participant_id={}", session.identity, ToInteger(participant_id)),
                "participant.joined");
    }
    if (log_.hosted) {
      for (const auto& [name, identity] : log_.hosted->identities)
        require(!identity.was_in_call || joined_identities_.contains(name), name, "participant.joined");
    }
    for (const auto& [id, stop_reason] : recording_states_)
      require(!stop_reason.empty() || IsWaitingForMeeting(id), id, "recording.stopped");
    for (const std::string& id : restored_recording_ids_) {
      const auto is_stop = [&](const LoggedEvent& event) {
        return event.type == "recording.stopped" && event.recording_id == id;
      };
      require(std::ranges::any_of(log_.events, is_stop), id, "recording.stopped");
    }
    for (const auto& [id, recording] : log_.recordings)
      require(recording_states_.contains(id) || PredatesRestore(id), id, "recording.started");
    for (const auto& [participant_id, session] : log_.sessions) CheckReturnAfterTimeout(session);
    if (log_.script == nullptr || !log_.script->error.empty()) return;
    for (const auto& entry : recording_states_) {
      const auto recording =
          std::ranges::find(log_.script->recordings, entry.first, &ScriptRecordingRecord::recording_id);
      findings_.CheckFact(
          recording != log_.script->recordings.end() && recording->stop_reason == entry.second, time, [&] {
            return fmt::format("call={} recording={}: the API does not list it with stop_reason={}",
                               log_.call_id, entry.first, entry.second);
          });
    }
  }

 private:
  void Require(bool holds, const LoggedEvent& event, std::string_view problem) {
    findings_.CheckFact(holds, event.time, [&] {
      return fmt::format("call={} {} identity={} participant_id={} recording={} reason={}: {}", log_.call_id,
                         event.type, event.identity, ToInteger(event.participant_id), event.recording_id,
                         event.reason, problem);
    });
  }

  bool IsOpen(const LoggedEvent& event) const {
    const auto open = open_participants_.find(event.identity);
    return open != open_participants_.end() && open->second == event.participant_id;
  }

  HostedIdentityLog GetHostedIdentity(const LoggedEvent& event) const {
    const auto entry = log_.hosted->identities.find(event.identity);
    return entry != log_.hosted->identities.end() ? entry->second : HostedIdentityLog();
  }

  bool PredatesRestore(const LoggedSession& session) const {
    return log_.restore && session.join_time < log_.restore->return_time;
  }
  bool PredatesRestore(const std::string& recording_id) const {
    const auto recording = log_.recordings.find(recording_id);
    return log_.restore &&
           (recording == log_.recordings.end() || recording->second.start_confirm_time == RunTime::max() ||
            recording->second.start_send_time < log_.restore->return_time);
  }

  // The event of an earlier stop can be lost with the etcd that was restored.
  bool WasActiveAtRestore(const std::string& recording_id, const LoggedRecording& recording) {
    const RunTime time = log_.restore->outage_time;
    const auto is_connected = [&](const auto& entry) { return IsConnectedUntil(entry.second, time); };
    return recording.is_stop_requested.IsCertain(false, 0s, time) &&
           log_.is_ended.IsCertain(false, 0s, time) &&
           std::ranges::any_of(first_participants_[recording_id], is_connected);
  }

  // Such a recording runs for a day.
  bool IsWaitingForMeeting(const std::string& recording_id) const {
    const auto recording = log_.recordings.find(log_.FindOriginalRecording(recording_id));
    // The run stops all recordings of a script.
    if (log_.script != nullptr) return false;
    if (recording == log_.recordings.end()) return log_.sessions.empty();
    const auto is_present = [&](const LoggedConnection& connection) {
      return connection.admitted_time && connection.end_time > recording->second.start_confirm_time;
    };
    return recording->second.is_stop_requested.IsCertain(false, 0s, RunTime::max()) &&
           std::ranges::none_of(log_.connections, is_present);
  }

  void ApplyCallEnd(const LoggedEvent& event) {
    Require(std::exchange(is_started_, false), event, "has no start");
    Require(has_participant_, event, "ends a meeting that nobody joined");
    Require(open_participants_.empty(), event, "precedes a participant's leave");
    if (event.reason == "call_ended")
      return Require(
          log_.hosted ? log_.hosted->end_time <= event.time : log_.is_ended.IsPossible(true, 0s, event.time),
          event, "was not requested");
    Require(event.reason == "empty", event, "has an unknown reason");
    Require(event.time >= last_leave_time_ + kEmptyCallTimeout, event,
            "arrived less than 5 s after a client's leave");
  }

  void ApplyJoin(const LoggedEvent& event) {
    Require(is_started_ || is_restored_, event, "is outside a meeting");
    has_participant_ = true;
    Require(!open_participants_.contains(event.identity), event,
            "precedes the leave of its identity's earlier session");
    open_participants_[event.identity] = event.participant_id;
    const auto [leave_reason, is_first] = leave_reasons_.try_emplace(event.participant_id);
    Require(is_first || (event.is_resumed && leave_reason->second == "timeout"), event, "repeats a session");
    leave_reason->second.clear();
    joined_identities_.insert(event.identity);
    if (log_.hosted)
      return Require(GetHostedIdentity(event).entry_time <= event.time, event, "is for no join or move");
    const LoggedSession* session = log_.FindSession(event.participant_id);
    Require(session == nullptr || session->identity == event.identity, event,
            "has the ID of another identity");
    if (session == nullptr || !session->admitted_time) {
      const auto can_be_committed = [&](const LoggedConnection* connection) {
        return CanBeCommitted(*connection, event);
      };
      return Require(std::ranges::any_of(log_.GetIdentity(event.identity).connections, can_be_committed),
                     event, "is for no join, or for a refused one");
    }
    if (!is_first) return;
    Require(*session->admitted_time >= latest_join_time_, event,
            "follows a join that was sent after this one's admission");
    latest_join_time_ = std::max(latest_join_time_, FindFirstAttemptTime(*session));
  }

  // A client that repeats an unanswered join may get the session of its earlier attempt.
  RunTime FindFirstAttemptTime(const LoggedSession& session) const {
    const std::vector<const LoggedConnection*>& connections = log_.GetIdentity(session.identity).connections;
    return (*std::ranges::find(connections, session.connections.front()->client, &LoggedConnection::client))
        ->send_time;
  }

  // Whether `connection`, which was not admitted, can have caused `event`.
  bool CanBeCommitted(const LoggedConnection& connection, const LoggedEvent& event) const {
    const bool has_other_id =
        connection.participant_id != ParticipantId{} && connection.participant_id != event.participant_id;
    if (has_other_id || connection.send_time > event.time) return false;
    const RunTime start = connection.send_time;
    // A refusal is the node's last word on a join. Otherwise the join can be under way until the event.
    const RunTime end = connection.error_reason.empty() ? event.time : connection.end_time;
    if (log_.is_ended.IsCertain(true, start, end) ||
        log_.GetIdentity(connection.identity).is_removed.IsCertain(true, start, end))
      return false;
    // A fault can hide the outcome of a commit from the node that then refuses, but not an outage that lasts.
    const bool is_refused = connection.error_code == "unavailable";
    return !is_refused || (cluster_.HasFault(start - kResumeDeadline, connection.end_time) &&
                           !cluster_.IsMetadataDown(start, connection.end_time + kResumeDeadline));
  }

  void ApplyLeave(const LoggedEvent& event) {
    Require(IsOpen(event), event, "has no join");
    if (!IsOpen(event)) return;
    open_participants_.erase(event.identity);
    leave_reasons_[event.participant_id] = event.reason;
    if (log_.hosted) return CheckHostedLeave(GetHostedIdentity(event), event);
    const LoggedSession* session = log_.FindSession(event.participant_id);
    if (session == nullptr || !session->admitted_time) return;
    if (event.reason == "left") {
      const bool is_room = session->connections.front()->is_room;
      Require(is_room || session->leave_time.value_or(RunTime::max()) <= event.time, event,
              "its client sent no leave");
      if (session->leave_time) last_leave_time_ = std::max(last_leave_time_, *session->leave_time);
    } else if (event.reason == "removed") {
      Require(log_.GetIdentity(event.identity).is_removed.IsPossible(true, session->join_time, event.time),
              event, "no removal was in effect");
    } else if (event.reason == "call_ended") {
      Require(log_.is_ended.IsPossible(true, session->join_time, event.time), event, "no end was in effect");
    } else if (event.reason == "replaced") {
      Require(log_.CanBeReplaced(*session, event.time), event, "its identity had no later join");
    } else {
      Require(event.reason == "timeout", event, "has an unknown reason");
      CheckTimeout(*session, event);
    }
  }

  void CheckHostedLeave(const HostedIdentityLog& identity, const LoggedEvent& event) {
    if (event.reason == "moved") {
      Require(identity.move_time <= event.time, event, "no move was requested");
    } else if (event.reason == "removed") {
      Require(identity.removal_time <= event.time, event, "no removal was requested");
    } else if (event.reason == "call_ended") {
      Require(log_.hosted->end_time <= event.time, event, "no end was requested");
    } else if (event.reason == "replaced") {
      Require(identity.second_entry_time <= event.time, event, "its identity had no later join");
    } else if (event.reason == "left") {
      // A node also leaves for a move that it has given up.
      Require(
          std::min({identity.disconnect_time, identity.second_entry_time, identity.move_time}) <= event.time,
          event, "its client was still connected");
    } else {
      Require(event.reason == "timeout", event, "has a reason that the run did not cause");
      Require(identity.entry_time <= event.time - kSessionTimeout + kDetectionSkew, event,
              "its client was not absent for 20 s");
    }
  }

  void CheckTimeout(const LoggedSession& session, const LoggedEvent& event) {
    // The earliest time from which the cluster can have missed the session.
    RunTime absence_time = *session.admitted_time;
    for (const LoggedConnection* connection : session.connections) {
      if (!connection->admitted_time ||
          *connection->admitted_time >= absence_time + kSessionTimeout - kDetectionSkew)
        continue;
      if (connection->has_link_fault ||
          cluster_.CanDisconnectNode(connection->record->node_id, connection->send_time,
                                     connection->end_time)) {
        absence_time = std::max(absence_time, *connection->admitted_time);
        continue;
      }
      absence_time = std::max(absence_time, connection->end_time);
      Require(connection->end_time > event.time || !IsLeaveReliable(*connection, cluster_), event,
              "its client's leave was forgotten");
    }
    Require(event.time >= absence_time + kSessionTimeout - kDetectionSkew, event,
            "its client was not absent for 20 s");
    Require(log_.FindExpulsionTime(session) > absence_time + kSessionTimeout - kDetectionSkew, event,
            "a removal or an end came first");
  }

  // A session that was admitted again after its timeout needs another `joined`.
  void CheckReturnAfterTimeout(const LoggedSession& session) {
    const auto is_of_session = [&](const LoggedEvent& event) {
      return event.participant_id == session.participant_id;
    };
    const auto last_event = std::find_if(log_.events.rbegin(), log_.events.rend(), is_of_session);
    if (last_event == log_.events.rend() || last_event->reason != "timeout") return;
    for (const LoggedConnection* connection : session.connections)
      Require(!connection->admitted_time || connection->send_time < last_event->time, *last_event,
              "its client was admitted later, without an event");
  }

  // An open session may have been lost before its recording started.
  bool IsConnectedUntil(ParticipantId participant_id, RunTime time) const {
    const LoggedSession* session = log_.FindSession(participant_id);
    if (session == nullptr) return false;
    const LoggedConnection& first = *session->connections.front();
    return first.admitted_time && first.end_time >= time && !first.has_link_fault &&
           !cluster_.CanDisconnectNode(first.record->node_id, first.send_time, time);
  }

  bool IsInSameRegion(int first_cell_index, int second_cell_index) const {
    const DeploymentLayout& layout = cluster_.GetLayout();
    return layout.GetCell(first_cell_index).region_index == layout.GetCell(second_cell_index).region_index;
  }

  // A partner fences only a cell whose nodes have all ceased to renew their lease.
  bool CanBeFenced(int cell_index, RunTime start, RunTime end) const {
    const DeploymentLayout& layout = cluster_.GetLayout();
    const auto is_partner = [&](int index) {
      return index != cell_index && IsInSameRegion(index, cell_index);
    };
    if (std::ranges::none_of(std::views::iota(0, layout.CountCells()), is_partner)) return false;
    const ClusterTimeline cell(
        cluster_.GetDeployment(),
        {.homes = {{cell_index, RunTime::min(), RunTime::max()}}, .admission_time = RunTime::min()});
    const auto can_stop_node = [&](int index) {
      return cell.CanStopNode(static_cast<NodeId>(index), start, end);
    };
    return cell.IsLeaseUnobtainable(start, end) ||
           std::ranges::all_of(layout.GetCell(cell_index).node_indexes, can_stop_node);
  }

  // Whether a home of the call can have been fenced between the start of `event`'s recording and `event`.
  bool CanHaveLostHome(const LoggedEvent& event) const {
    const auto recording = log_.recordings.find(log_.FindOriginalRecording(event.recording_id));
    const bool is_start_known =
        recording != log_.recordings.end() && recording->second.start_send_time != RunTime::max();
    const RunTime start = is_start_known ? recording->second.start_send_time : 0s;
    // The samples show the home only while the call has participants, so they can miss a move without them.
    RunTime unsampled_end_time = event.time;
    for (const auto& [participant_id, session] : log_.sessions)
      unsampled_end_time =
          std::min(unsampled_end_time, session.admitted_time.value_or(event.time) + kMaxSampleDelay);
    const DeploymentLayout& layout = cluster_.GetLayout();
    return std::ranges::any_of(std::views::iota(0, layout.CountCells()), [&](int cell_index) {
      const auto leads_to_cell = [&](const CellPresence& home) {
        return home.start <= event.time &&
               (home.cell_index == cell_index || (IsInSameRegion(home.cell_index, cell_index) &&
                                                  CanBeFenced(home.cell_index, 0s, event.time)));
      };
      const RunTime end =
          std::ranges::any_of(cluster_.GetScope().homes, leads_to_cell) ? event.time : unsampled_end_time;
      return start <= end && CanBeFenced(cell_index, start, end);
    });
  }

  void ApplyRecordingStop(const LoggedEvent& event) {
    const auto state = recording_states_.find(event.recording_id);
    Require(state != recording_states_.end() && state->second.empty(), event, "has no start");
    recording_states_[event.recording_id] = event.reason;
    const auto recording = log_.recordings.find(event.recording_id);
    if (event.reason == "requested") {
      Require(recording != log_.recordings.end() &&
                  recording->second.is_stop_requested.IsPossible(true, 0s, event.time),
              event, "was not requested");
    } else if (event.reason == "call_ended") {
      Require(log_.is_ended.IsPossible(true, 0s, event.time), event, "no end was requested");
    } else if (event.reason == "participants_left") {
      const auto is_connected = [&](const auto& entry) {
        const auto open = open_participants_.find(entry.first);
        return open != open_participants_.end() && open->second == entry.second &&
               IsConnectedUntil(entry.second, event.time);
      };
      Require(std::ranges::none_of(first_participants_[event.recording_id], is_connected), event,
              "the meeting has participants");
    } else if (event.reason == "cell_lost") {
      Require(CanHaveLostHome(event), event, "its cell was not lost");
      const auto is_continuation = [&](const auto& entry) { return entry.second == event.recording_id; };
      Require(std::ranges::count_if(log_.continued_ids, is_continuation) == 1, event,
              "has no single continuation");
    } else {
      Require(event.reason == "participants_lost", event, "has a reason that the run did not cause");
    }
  }

  const CallLog& log_;
  const ClusterTimeline& cluster_;
  PromiseFindings& findings_;
  bool is_started_ = false;
  bool has_participant_ = false;
  bool is_restored_ = false;
  std::vector<std::string> restored_recording_ids_;
  std::map<std::string, ParticipantId> open_participants_;
  std::set<std::string> joined_identities_;
  std::map<ParticipantId, std::string> leave_reasons_;   // Empty while the session is open.
  std::map<std::string, std::string> recording_states_;  // The stop reason, or empty while it runs.
  // Those at each recording's start. A later one is not recorded if all of them were lost by then.
  std::map<std::string, std::map<std::string, ParticipantId>> first_participants_;
  RunTime latest_join_time_ = RunTime::min();
  RunTime last_leave_time_ = RunTime::min();
};

}  // namespace

void CheckWebhooks(const CallLog& log, const ClusterTimeline& cluster, RunTime run_duration,
                   PromiseFindings& findings) {
  WebhookCheck check(log, cluster, findings);
  auto event = log.events.begin();
  for (; event != log.events.end() && !log.OverlapsRestore(RunTime::min(), event->time); ++event)
    check.ApplyEvent(*event);
  if (log.restore) check.ApplyRestore();
  for (; event != log.events.end(); ++event) {
    if (check.IsCheckedAfterRestore(*event)) check.ApplyEvent(*event);
  }
  // Events wait for the end of an outage.
  if (!cluster.IsOutage(RunTime::max() - 1s)) check.CheckCompleteness(run_duration);
}

}  // namespace ronde::tools
