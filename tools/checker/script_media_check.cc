// The video that a script's clients received and that its recordings show, against its API requests.

#include "tools/checker/call_log_checks.h"
#include "tools/checker/speech_evidence.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// From docs/integrate/recording.md: a meeting ends this long after its last leave.
constexpr TimeDelta kRejoinTimeout = 10s;
// A lost connection counts as present for 5 s.
constexpr TimeDelta kResumeGraceTime = 6s;
// For a leave to cross the client's link and be committed, without a fault.
constexpr TimeDelta kLeaveDelay = 1s;
// A frame that was captured this long before a mute's end can reach its node after it.
constexpr TimeDelta kMaxUplinkDelay = 1s;

// `receiver` has a frame of the camera of `participant_id`.
void CheckFrameAllowed(const CallLog& log, std::string_view receiver, ParticipantId participant_id,
                       RunTime capture_time, RunTime exit_time, PromiseFindings& findings) {
  const LoggedSession* sender = log.FindSession(participant_id);
  const auto require = [&](bool holds, std::string_view problem) {
    findings.CheckFact(holds, capture_time, [&] {
      return fmt::format("call={}: {} has a frame of participant_id={} {}", log.call_id, receiver,
                         ToInteger(participant_id), problem);
    });
  };
  require(sender != nullptr, "that is no member of the call");
  if (sender == nullptr) return;
  const LoggedIdentity& identity = log.GetIdentity(sender->identity);
  require(identity.is_camera_muted.IsPossible(false, capture_time, exit_time),
          "that was captured during a mute");
  require(identity.is_removed.IsPossible(false, capture_time, exit_time) &&
              log.is_ended.IsPossible(false, capture_time, exit_time) &&
              capture_time <= log.FindExpulsionTime(*sender),
          "that was captured after a removal or an end");
}

void CheckViewer(const CallLog& log, const ScriptClientRecord& client, PromiseFindings& findings) {
  const ClientHistory& history = client.history;
  for (const ReceivedFrameRecord& frame : history.received_frames) {
    CheckFrameAllowed(log, client.identity, history.streams[frame.stream_index].source.participant_id,
                      frame.capture_time, frame.exit_time, findings);
    const LoggedSession& viewer =
        *log.FindSession(history.connections[frame.connection_index].participant_id);
    findings.CheckFact(frame.capture_time <= log.FindExpulsionTime(viewer) &&
                           log.GetIdentity(client.identity)
                               .is_removed.IsPossible(false, frame.capture_time, frame.exit_time),
                       frame.capture_time, [&] {
                         return log.DescribeSession(viewer) +
                                " received a frame that was captured after its removal or the end";
                       });
  }
}

// Returns the start of the first meeting after `time` that certainly is another one: all earlier sessions had
// left, and nobody joined for the timeout, without a fault.
RunTime FindNextMeetingTime(const CallLog& log, const ClusterTimeline& cluster, RunTime time) {
  RunTime empty_time = RunTime::min();
  for (const LoggedConnection& connection : log.connections) {
    if (empty_time >= time && connection.send_time - kRejoinTimeout - kLeaveDelay > empty_time &&
        !cluster.HasFault(empty_time - kResumeDeadline, connection.send_time))
      return connection.send_time;
    const LoggedSession* session = log.FindSession(connection.participant_id);
    const auto is_leave = [&](const LoggedConnection* other) { return IsLeaveReliable(*other, cluster); };
    // A join without an answer may have a session that the client does not know.
    if (session == nullptr) return RunTime::max();
    RunTime end_time = log.FindExpulsionTime(*session);
    if (std::ranges::any_of(session->connections, is_leave))
      end_time = std::min(end_time, *session->leave_time);
    if (end_time == RunTime::max()) return RunTime::max();
    empty_time = std::max(empty_time, end_time);
  }
  return RunTime::max();
}

class RecordingCheck {
 public:
  RecordingCheck(const CallLog& log, const ClusterTimeline& cluster, const ScriptRecordingRecord& record,
                 RunFindings& findings)
      : log_(log),
        cluster_(cluster),
        record_(record),
        recording_(log.recordings.at(record.recording_id)),
        findings_(findings) {}

  void CheckTiles() {
    RunTime first_time = RunTime::max();
    RunTime last_time = RunTime::min();
    for (const auto& [participant_id, times] : record_.tile_times) {
      for (const RunTime time : times)
        CheckFrameAllowed(log_, "recording=" + record_.recording_id, participant_id, time,
                          time + kMaxUplinkDelay, findings_.moderation);
      first_time = std::min(first_time, *times.begin());
      last_time = std::max(last_time, *times.rbegin());
    }
    if (record_.tile_times.empty()) return;
    Require(last_time <= recording_.is_stop_requested.FindConfirmedSet(RunTime::min()), last_time,
            "has a frame from after its stop");
    Require(last_time <= log_.is_ended.FindConfirmedSet(recording_.start_confirm_time), last_time,
            "has a frame from after the call's end");
    Require(
        !log_.restore || first_time > log_.restore->return_time || last_time <= log_.restore->rebuild_time,
        last_time, "continues after a restore");
    Require(last_time < FindNextMeetingTime(log_, cluster_, first_time), last_time, "covers two meetings");
  }

  // While nothing can have stopped it and no fault lasts, it shows each camera.
  void CheckCoverage() {
    if (recording_.start_confirm_time == RunTime::max()) return;
    for (const LoggedConnection& connection : log_.connections) {
      if (!connection.admitted_time || !connection.record->connected_time) continue;
      const RunTime start = std::max(
          {*connection.admitted_time, *connection.record->connected_time, recording_.start_confirm_time});
      const RunTime end = start + kStartupAllowance + kInFlightAllowance;
      const LoggedSession& session = *log_.FindSession(connection.participant_id);
      if (connection.end_time < end || !IsOwnMeeting(connection) ||
          recording_.is_stop_requested.IsPossible(true, 0s, end) ||
          log_.is_ended.IsPossible(true, recording_.start_send_time, end) ||
          log_.OverlapsRestore(recording_.start_send_time, end) || log_.CanBeExpelled(session, end) ||
          log_.CanBeReplaced(session, end) ||
          log_.GetIdentity(session.identity).is_camera_muted.IsPossible(true, start, end) ||
          cluster_.HasFault(start - kAnswerDeadline, end + kResumeDeadline) ||
          cluster_.IsBudgetExhausted(SlotRequestClass::kComposite, start, end))
        continue;
      const auto times = record_.tile_times.find(session.participant_id);
      Require(times != record_.tile_times.end() &&
                  times->second.lower_bound(start) != times->second.upper_bound(end),
              start, "lacks the camera of " + session.identity);
    }
  }

  // Each packet of its meeting that was delivered between the start's answer and the stop's request is saved,
  // or under a gap that a fault explains. `parts` are the recording and its continuations.
  void CheckSpeech(const std::vector<const TrackHistory*>& parts, std::string_view read_description) {
    if (recording_.start_confirm_time == RunTime::max() || parts.empty()) return;
    const bool is_stopped = std::ranges::none_of(parts, &TrackHistory::is_stopping);
    Require(is_stopped, recording_.start_confirm_time, "is stopping again after it was stopped");
    if (!is_stopped) return;
    std::set<PacketKey> heard_packets;
    for (const ScriptClientRecord& client : log_.script->clients) {
      for (const ReceivedSpeechRecord& packet : client.history.received_speech)
        heard_packets.emplace(client.history.sources[packet.source_index].participant_id,
                              packet.packet_number);
    }
    const SavedSpeech saved = CreateSavedSpeech(parts);
    for (const LoggedConnection& connection : log_.connections) {
      if (!connection.admitted_time || !ContinuesOwnMeeting(connection)) continue;
      const LoggedSession& session = *log_.FindSession(connection.participant_id);
      for (const SentSpeechRecord& packet : connection.client->sent_speech) {
        const RunTime time = packet.capture_time;
        const RunTime end = time + kInFlightAllowance;
        if (time < std::max(*connection.admitted_time, recording_.start_confirm_time) ||
            time >= connection.end_time)
          continue;
        if (recording_.is_stop_requested.IsPossible(true, 0s, end) ||
            log_.is_ended.IsPossible(true, recording_.start_send_time, end) ||
            log_.OverlapsRestore(recording_.start_send_time, kNeverTime) ||
            log_.CanBeExpelled(session, end) || log_.CanBeReplaced(session, end))
          break;
        if (!heard_packets.contains({session.participant_id, packet.packet_number}) &&
            !IsSpeechDelivered(cluster_, *connection.client, time))
          continue;
        const std::string_view problem =
            saved.FindProblem(session.participant_id, packet, cluster_.GetLayout().CountRegions() > 1,
                              [&] { return CanLoseSpeech(cluster_, *connection.client, time); });
        findings_.recording.CheckFact(problem.empty(), time, [&] {
          return fmt::format("call={} recording={} track={} packet_number={}: {}{}", log_.call_id,
                             record_.recording_id, session.identity, packet.packet_number, problem,
                             read_description);
        });
      }
    }
  }

 private:
  using PacketKey = std::pair<ParticipantId, uint32_t>;

  SavedSpeech CreateSavedSpeech(const std::vector<const TrackHistory*>& parts) const {
    std::map<PacketKey, RunTime> capture_times;
    for (const LoggedConnection& connection : log_.connections) {
      for (const SentSpeechRecord& packet : connection.client->sent_speech)
        capture_times.try_emplace({connection.participant_id, packet.packet_number}, packet.capture_time);
    }
    SavedSpeech saved(parts.front()->wall_time_offset);
    for (const TrackHistory* part : parts) {
      saved.AddPart(*part);
      for (const auto& [identity, packets] : part->tracks) {
        for (const RecordedSpeechRecord& packet : packets) {
          const auto time = capture_times.find({packet.participant_id, packet.packet_number});
          if (time != capture_times.end()) saved.AddPacket(packet, time->second);
        }
      }
    }
    return saved;
  }

  // Like `IsOwnMeeting`, also for a prompt resume or reload of a connection for which that holds.
  bool ContinuesOwnMeeting(const LoggedConnection& connection) const {
    return IsOwnMeeting(connection) ||
           std::ranges::any_of(
               log_.GetIdentity(connection.identity).connections, [&](const LoggedConnection* other) {
                 return other->admitted_time && *other->admitted_time < *connection.admitted_time &&
                        other->end_time > recording_.start_confirm_time + kLeaveDelay &&
                        *connection.admitted_time < other->end_time + kResumeDeadline &&
                        !cluster_.CanLoseNodeState(other->record->node_id, *other->admitted_time,
                                                   recording_.start_confirm_time + kLeaveDelay) &&
                        (other->participant_id == connection.participant_id ||
                         !cluster_.HasFault(*other->admitted_time, *connection.admitted_time)) &&
                        !log_.CanBeExpelled(*log_.FindSession(other->participant_id),
                                            *connection.admitted_time) &&
                        ContinuesOwnMeeting(*other);
               });
  }

  void Require(bool holds, RunTime time, std::string_view problem) {
    findings_.recording.CheckFact(holds, time, [&] {
      return fmt::format("call={} recording={} {}", log_.call_id, record_.recording_id, problem);
    });
  }

  // True if the call cannot have become empty between the recording's start and the admission of
  // `connection`.
  bool IsOwnMeeting(const LoggedConnection& connection) const {
    const auto is_present_throughout = [&](const LoggedConnection& other) {
      if (!other.admitted_time || *other.admitted_time > recording_.start_send_time ||
          other.end_time < *connection.admitted_time + kLeaveDelay)
        return false;
      const LoggedSession& other_session = *log_.FindSession(other.participant_id);
      return !log_.CanBeExpelled(other_session, *connection.admitted_time) &&
             !log_.CanBeReplaced(other_session, *connection.admitted_time);
    };
    // The only participant so far returns within 10 s of losing its connection.
    const LoggedConnection& first = log_.connections.front();
    const auto is_between = [&](const LoggedConnection& other) {
      return &other != &first && other.send_time < connection.send_time &&
             (other.identity == first.identity || other.send_time < first.end_time + kResumeGraceTime);
    };
    if (first.identity == connection.identity && first.admitted_time &&
        first.end_time > recording_.start_confirm_time + kLeaveDelay &&
        *connection.admitted_time + kLeaveDelay < first.end_time + kRejoinTimeout &&
        !first.record->leave_time && !first.record->error_time &&
        !cluster_.HasFault(0s, *connection.admitted_time) &&
        log_.is_recording_requested.GetWrites().size() == 2 &&
        !log_.CanBeExpelled(*log_.FindSession(first.participant_id), *connection.admitted_time) &&
        std::ranges::none_of(log_.connections, is_between))
      return true;
    // A start in an empty call waits for the next join or resume.
    const auto can_precede = [&](const LoggedConnection& other) {
      return other.end_time + kResumeGraceTime > recording_.start_send_time &&
             other.send_time < *connection.admitted_time && &other != &connection;
    };
    const bool is_first_session =
        std::ranges::none_of(log_.connections, can_precede) &&
        !cluster_.HasFault(recording_.start_send_time - kResumeGraceTime, *connection.admitted_time);
    return *connection.admitted_time <= recording_.start_send_time || is_first_session ||
           std::ranges::any_of(log_.connections, is_present_throughout);
  }

  const CallLog& log_;
  const ClusterTimeline& cluster_;
  const ScriptRecordingRecord& record_;
  const LoggedRecording& recording_;
  RunFindings& findings_;
};

}  // namespace

void CheckScriptMedia(const CallLog& log, const ClusterTimeline& cluster, RunFindings& findings) {
  const ScriptHistory& script = *log.script;
  for (const ScriptClientRecord& client : script.clients) CheckViewer(log, client, findings.moderation);
  findings.recording.CheckFact(script.error.empty(), 0s,
                               [&] { return fmt::format("call={}: {}", log.call_id, script.error); });
  if (!script.error.empty()) return;
  for (const auto& entry : log.recordings) {
    findings.recording.CheckFact(
        std::ranges::count(script.recordings, entry.first, &ScriptRecordingRecord::recording_id) == 1,
        entry.second.start_send_time, [&] {
          return fmt::format("call={} recording={} is not listed once after the run", log.call_id,
                             entry.first);
        });
  }
  for (ScriptRecordingRecord record : script.recordings) {
    if (!record.continued_id.empty()) continue;
    std::vector<const TrackHistory*> speech_parts;
    if (record.speech) speech_parts.push_back(&*record.speech);
    for (const ScriptRecordingRecord& part : script.recordings) {
      if (part.continued_id.empty() || log.FindOriginalRecording(part.recording_id) != record.recording_id)
        continue;
      if (part.speech) speech_parts.push_back(&*part.speech);
      for (const auto& [participant_id, times] : part.tile_times)
        record.tile_times[participant_id].insert(times.begin(), times.end());
    }
    RecordingCheck check(log, cluster, record, findings);
    check.CheckTiles();
    check.CheckCoverage();
    check.CheckSpeech(speech_parts, "");
    const auto first_speech = script.first_speech.find(record.recording_id);
    if (first_speech != script.first_speech.end() && speech_parts.size() == 1)
      check.CheckSpeech({&first_speech->second}, " at the first answer with the state stopped");
  }
}

}  // namespace ronde::tools
