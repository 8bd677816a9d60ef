#include "tools/checker/call_log.h"

#include <boost/json/serialize.hpp>

#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

// A message crosses a client's link and the cluster in less.
constexpr TimeDelta kMessageDelay = 1s;

std::string GetOptionalString(const json::value& object, std::string_view key) {
  return object.as_object().contains(key) ? GetString(object, key) : "";
}

// A room's 200 answer can precede its admission, and its video cannot.
std::optional<RunTime> FindFirstFrameTime(const ClientHistory& client, size_t connection_index) {
  const auto frame =
      std::ranges::find(client.received_frames, connection_index, &ReceivedFrameRecord::connection_index);
  return frame == client.received_frames.end() ? std::nullopt : std::optional(frame->delivery_time);
}

// `prototype` has the fields that the client's connections share, and the participant that it resumes.
void AddConnections(LoggedConnection prototype, RunTime run_end_time, CallLog& log,
                    PromiseFindings& findings) {
  const std::vector<ConnectionRecord>& records = prototype.client->connections;
  for (size_t index = 0; index < records.size(); ++index) {
    const ConnectionRecord& record = records[index];
    if (!prototype.is_room && !record.join_send_time) continue;
    LoggedConnection& connection = log.connections.emplace_back(prototype);
    connection.record = &record;
    connection.is_resume = prototype.is_room
                               ? record.joined_time && record.participant_id == prototype.participant_id
                               : record.is_resume;
    if (!connection.is_resume || record.participant_id != ParticipantId{})
      connection.participant_id = record.participant_id;
    if (connection.participant_id != ParticipantId{}) prototype.participant_id = connection.participant_id;
    connection.send_time = record.join_send_time.value_or(record.attempt_time);
    connection.admitted_time =
        prototype.is_room ? FindFirstFrameTime(*prototype.client, index) : record.admitted_time;
    connection.end_time =
        std::min({record.error_time.value_or(RunTime::max()), record.failure_time.value_or(RunTime::max()),
                  record.end_time.value_or(run_end_time)});
    if (!record.error_time) continue;
    const Status status = ReadJson(record.error_message, [&](const json::value& error) {
      connection.error_code = GetString(error, "code");
      connection.error_reason = GetOptionalString(error, "reason");
      if (error.as_object().contains("retry_after_ms"))
        connection.retry_delay = GetInteger(error, "retry_after_ms") * 1ms;
    });
    findings.CheckFact(status.IsOk(), *record.error_time, [&] { return status.GetError().message; });
    connection.is_refused_for_control_plane =
        record.error_message.find("control_plane_unavailable") != std::string::npos;
  }
}

void IndexConnections(CallLog& log) {
  std::ranges::stable_sort(log.connections, {}, &LoggedConnection::send_time);
  for (const LoggedConnection& connection : log.connections) {
    log.identities[connection.identity].connections.push_back(&connection);
    if (connection.participant_id == ParticipantId{}) continue;
    LoggedSession& session =
        log.sessions
            .try_emplace(connection.participant_id, LoggedSession{.participant_id = connection.participant_id,
                                                                  .identity = connection.identity,
                                                                  .join_time = connection.send_time})
            .first->second;
    session.connections.push_back(&connection);
    if (connection.admitted_time)
      session.admitted_time =
          std::min(*connection.admitted_time, session.admitted_time.value_or(RunTime::max()));
    if (const std::optional<RunTime> time = connection.record->leave_time)
      session.leave_time = std::min(*time, session.leave_time.value_or(RunTime::max()));
  }
}

void AddRecordingStart(const std::string& recording_id, RunTime send_time, RunTime confirm_time,
                       CallLog& log) {
  LoggedRecording& recording = log.recordings[recording_id];
  recording.start_send_time = std::min(recording.start_send_time, send_time);
  recording.start_confirm_time = std::min(recording.start_confirm_time, confirm_time);
}

void AddRequest(const ApiRequestRecord& request, CallLog& log, PromiseFindings& findings) {
  if (request.status >= 400 && request.status < 500) return;
  const ScriptAction action = request.action;
  const auto add_write = [&](FlagHistory& flag, bool value) {
    flag.AddWrite({value, request.send_time, request.status == 200 ? request.end_time : RunTime::max()});
  };
  if (action == ScriptAction::kRemove || action == ScriptAction::kReadmit) {
    add_write(log.identities[request.subject].is_removed, action == ScriptAction::kRemove);
  } else if (action == ScriptAction::kMute || action == ScriptAction::kUnmute) {
    add_write(log.identities[request.subject].is_camera_muted, action == ScriptAction::kMute);
  } else if (action == ScriptAction::kEnd || action == ScriptAction::kCreate) {
    add_write(log.is_ended, action == ScriptAction::kEnd);
  } else if (action == ScriptAction::kStopRecording) {
    add_write(log.recordings[request.subject].is_stop_requested, true);
  } else if (action == ScriptAction::kStartRecording) {
    add_write(log.is_recording_requested, true);
    if (request.status != 200) return;
    const Status status = ReadJson(request.body, [&](const json::value& recording) {
      AddRecordingStart(GetString(recording, "recording_id"), request.send_time, request.end_time, log);
    });
    findings.CheckFact(status.IsOk(), request.end_time, [&] { return status.GetError().message; });
  }
}

// Of a call that is created again, only the removals are promised to stay.
void AddReopenings(CallLog& log) {
  for (const FlagHistory::Write& write : log.is_ended.GetWrites()) {
    if (write.value || log.is_ended.IsCertain(false, write.send_time, write.confirm_time)) continue;
    for (auto& [name, identity] : log.identities)
      identity.is_camera_muted.AddWrite({false, write.send_time, write.confirm_time, /*is_optional=*/true});
  }
}

// A flag whose changes were all confirmed before the backup keeps its value.
void AddRestore(const RunHistory& history, CallLog& log) {
  for (const NodeEventRecord& event : history.node_events) {
    const std::optional<RunTime> backup_time = history.plan.events[event.event_index].definition.backup_time;
    if (backup_time && event.undo_time)
      log.restore = {*backup_time, event.apply_time, *event.undo_time,
                     event.rebuild_time.value_or(history.plan.workload.duration)};
  }
  if (!log.restore) return;
  const auto revert_flag = [&restore = *log.restore](FlagHistory& flag) {
    for (const bool value : {false, true}) {
      if (flag.IsPossible(value, restore.backup_time, restore.backup_time))
        flag.AddWrite({value, restore.return_time, restore.return_time, /*is_optional=*/true});
    }
  };
  revert_flag(log.is_ended);
  for (auto& [name, identity] : log.identities) {
    revert_flag(identity.is_removed);
    revert_flag(identity.is_camera_muted);
  }
}

// A stop of a recording or of one of its continuations applies to all of them.
void ShareStopRequests(CallLog& log) {
  for (const auto& [id, continued_id] : log.continued_ids) {
    FlagHistory& original = log.recordings[log.FindOriginalRecording(id)].is_stop_requested;
    for (const FlagHistory::Write& write : log.recordings[id].is_stop_requested.GetWrites()) {
      if (write.value) original.AddWrite(write);
    }
  }
  for (const auto& [id, continued_id] : log.continued_ids)
    log.recordings[id].is_stop_requested = log.recordings[log.FindOriginalRecording(id)].is_stop_requested;
}

void AddPlannedCalls(const RunHistory& history, std::map<CallId, CallLog>& logs, PromiseFindings& findings) {
  const RunPlan& plan = history.plan;
  const auto get_log = [&](uint32_t call_index) -> CallLog& { return logs[plan.calls[call_index].call_id]; };
  std::set<ClientIndex> impaired_clients;
  for (const PlannedEvent& event : plan.events) {
    if (event.definition.action <= EventAction::kDropLink)
      impaired_clients.insert(event.client_indexes.begin(), event.client_indexes.end());
  }
  for (ClientIndex index = 0; index < plan.clients.size(); ++index) {
    AddConnections({.client = &history.clients[index],
                    .identity = plan.GetIdentity(index),
                    .is_room = plan.clients[index].kind == ClientKind::kRoom,
                    .has_link_fault = impaired_clients.contains(index)},
                   plan.workload.duration, get_log(plan.clients[index].call_index), findings);
  }
  for (const ModerationRecord& record : history.moderations) {
    const WorkloadEvent& event = plan.events[record.event_index].definition;
    CallLog& log = get_log(plan.clients[record.client_index].call_index);
    const FlagHistory::Write write{true, event.time, record.success_time.value_or(RunTime::max())};
    if (event.action == EventAction::kEndCall) log.is_ended.AddWrite(write);
    if (event.action == EventAction::kRemoveParticipant)
      log.identities[plan.GetIdentity(record.client_index)].is_removed.AddWrite(write);
  }
  for (const RecordingHistory& recording : history.recordings) {
    CallLog& log = get_log(recording.call_index);
    log.is_recording_requested.AddWrite({true, recording.start_request_time});
    if (recording.recording_id.empty()) continue;
    const std::string* previous_id = &recording.recording_id;
    for (const std::string& id : recording.continuation_ids)
      log.continued_ids[id] = *std::exchange(previous_id, &id);
    AddRecordingStart(recording.recording_id, recording.start_request_time, recording.start_response_time,
                      log);
    if (plan.GetGroup(plan.calls[recording.call_index]).stops_recordings)
      log.recordings[recording.recording_id].is_stop_requested.AddWrite({true, recording.stop_request_time});
  }
}

HostedCallLog CreateHostedCallLog(const HostScript& script, const HostScriptHistory& history,
                                  int call_index) {
  HostedCallLog log;
  const auto lower_time = [](RunTime& earliest_time, RunTime time) {
    earliest_time = std::min(earliest_time, time);
  };
  std::map<std::string, std::multiset<RunTime>> entry_times;
  for (const ScriptClientRecord& client : history.clients) {
    HostedIdentityLog& identity = log.identities[client.identity];
    for (const ConnectionRecord& connection : client.history.connections) {
      if (connection.join_send_time) entry_times[client.identity].insert(*connection.join_send_time);
      for (const auto& time :
           {connection.leave_time, connection.error_time, connection.failure_time, connection.end_time})
        lower_time(identity.disconnect_time, time.value_or(RunTime::max()));
    }
    for (const CallMessageRecord& message : *client.history.call_messages) {
      identity.was_in_call |= (message.type == "joined" || message.type == "moved") &&
                              message.detail == script.GetCallId(call_index);
    }
  }
  for (auto& [name, times] : entry_times) {
    if (call_index == 0) log.identities[name].entry_time = *times.begin();
  }
  for (const HostChangeRecord& change : history.changes) {
    const HostStep& step = change.step;
    if (step.action == HostAction::kEnd) {
      lower_time(log.end_time, step.time);
    } else if (step.subjects.empty() && call_index == 0) {
      lower_time(log.update_time, step.time);
    }
    for (const auto& [name, destination] : step.subjects) {
      HostedIdentityLog& identity = log.identities[name];
      if (step.action == HostAction::kRemove) lower_time(identity.removal_time, step.time);
      if (step.action != HostAction::kMove) lower_time(identity.update_time, step.time);
      if (step.action != HostAction::kMove && !IsRecall(step.action)) continue;
      if (destination != call_index) {
        lower_time(identity.move_time, step.time);
      } else if (std::multiset<RunTime>& times = entry_times[name]; !times.empty()) {
        lower_time(identity.entry_time, std::max(step.time, *times.begin()));
        times.insert(std::max(step.time, *times.begin()));
      }
    }
  }
  for (const auto& [name, times] : entry_times) {
    if (times.size() > 1) log.identities[name].second_entry_time = *std::next(times.begin());
  }
  return log;
}

LoggedEvent ReadEvent(const json::value& event, RunTime time) {
  LoggedEvent result{time, GetString(event, "type"), GetOptionalString(event, "reason")};
  if (result.type.starts_with("recording.")) result.recording_id = GetString(event, "recording_id");
  if (result.type.starts_with("participant.")) {
    result.identity = GetString(event, "identity");
    result.participant_id = ParticipantId{GetInteger<uint64_t>(event, "participant_id")};
  }
  if (result.type == "participant.joined") result.is_resumed = event.at("is_resumed").as_bool();
  return result;
}

void AddWebhooks(const RunHistory& history, std::map<CallId, CallLog>& logs, PromiseFindings& findings) {
  std::map<std::string, json::value> events_by_id;
  for (const WebhookRequestRecord& request : history.webhooks) {
    const Status status = ReadJson(request.body, [&](const json::value& body) {
      const json::array& events = GetArray(body, "events");
      for (const json::value& event : events) {
        const auto log = logs.find(GetString(event, "call_id"));
        findings.CheckFact(log != logs.end() && event.at("call_id") == events.front().at("call_id"),
                           request.time, [&] {
                             return "an event of an unknown call, or of another than its request's: " +
                                    json::serialize(event);
                           });
        const auto [first, is_new] = events_by_id.try_emplace(GetString(event, "id"), event);
        // A restore closes the backup's sessions, meetings and recordings a second time.
        const bool is_restored = log != logs.end() &&
                                 log->second.OverlapsRestore(RunTime::min(), request.time) &&
                                 event.as_object().contains("reason");
        findings.CheckFact(first->second == event || is_restored, request.time,
                           [&, &first_event = first->second] {
                             return fmt::format("two events have one ID: {} and {}",
                                                json::serialize(first_event), json::serialize(event));
                           });
        if (is_new && log != logs.end()) log->second.events.push_back(ReadEvent(event, request.time));
      }
    });
    findings.CheckFact(status.IsOk(), request.time, [&] { return status.GetError().message; });
  }
}

}  // namespace

std::string CallLog::DescribeSession(const LoggedSession& session) const {
  return fmt::format("call={} identity={} participant_id={}", call_id, session.identity,
                     ToInteger(session.participant_id));
}

std::string CallLog::DescribeConnection(const LoggedConnection& connection) const {
  return fmt::format("call={} identity={} participant_id={}: the {} at {:.3f}s", call_id, connection.identity,
                     ToInteger(connection.participant_id), connection.is_resume ? "resume" : "join",
                     ToSeconds(connection.send_time));
}

const LoggedIdentity& CallLog::GetIdentity(const std::string& identity) const {
  static const LoggedIdentity kUnusedIdentity;
  const auto entry = identities.find(identity);
  return entry == identities.end() ? kUnusedIdentity : entry->second;
}

std::string CallLog::FindOriginalRecording(std::string recording_id) const {
  for (size_t count = 0; count < continued_ids.size() && continued_ids.contains(recording_id); ++count)
    recording_id = continued_ids.at(recording_id);
  return recording_id;
}

const LoggedSession* CallLog::FindSession(ParticipantId participant_id) const {
  const auto entry = sessions.find(participant_id);
  return entry == sessions.end() ? nullptr : &entry->second;
}

bool CallLog::CanBeExpelled(const LoggedSession& session, RunTime time) const {
  return OverlapsRestore(session.join_time, time) || is_ended.IsPossible(true, session.join_time, time) ||
         GetIdentity(session.identity).is_removed.IsPossible(true, session.join_time, time);
}

bool CallLog::CanBeReplaced(const LoggedSession& session, RunTime time) const {
  return std::ranges::any_of(GetIdentity(session.identity).connections, [&](const LoggedConnection* other) {
    if (other->is_resume || other->participant_id == session.participant_id || other->send_time > time)
      return false;
    // A client's `join_number` orders its own joins. A room has none.
    if (other->client == session.connections.front()->client && !other->is_room)
      return other->send_time > session.join_time;
    const LoggedSession* other_session = FindSession(other->participant_id);
    return other_session == nullptr ||
           other_session->admitted_time.value_or(RunTime::max()) >= session.join_time;
  });
}

RunTime CallLog::FindExpulsionTime(const LoggedSession& session) const {
  if (!session.admitted_time) return RunTime::max();
  const bool is_restored = restore && *session.admitted_time < restore->return_time;
  return std::min({is_ended.FindConfirmedSet(*session.admitted_time),
                   GetIdentity(session.identity).is_removed.FindConfirmedSet(*session.admitted_time),
                   is_restored ? restore->rebuild_time : RunTime::max()});
}

std::map<CallId, CallLog> CreateCallLogs(const RunHistory& history, RunFindings& findings) {
  std::map<CallId, CallLog> logs;
  AddPlannedCalls(history, logs, findings.admission);
  const Workload& workload = history.plan.workload;
  for (size_t index = 0; index < history.scripts.size(); ++index) {
    CallLog& log = logs[workload.scripts.at(index).call_id];
    log.script = &history.scripts[index];
    for (const ScriptClientRecord& client : log.script->clients) {
      AddConnections({.client = &client.history,
                      .identity = client.identity,
                      .participant_id = client.resumed_participant_id.value_or(ParticipantId{})},
                     workload.duration, log, findings.admission);
    }
    for (const ApiRequestRecord& request : log.script->requests) AddRequest(request, log, findings.api);
    AddReopenings(log);
    AddRestore(history, log);
    // The reader stops the remaining recordings after the run.
    for (const ScriptRecordingRecord& recording : log.script->recordings) {
      log.recordings[recording.recording_id].is_stop_requested.AddWrite({true, workload.duration});
      if (!recording.continued_id.empty()) log.continued_ids[recording.recording_id] = recording.continued_id;
    }
  }
  for (size_t index = 0; index < history.host_scripts.size(); ++index) {
    const HostScript& script = workload.host_scripts.at(index);
    for (int call_index = 0; call_index <= script.breakout_count; ++call_index)
      logs[script.GetCallId(call_index)].hosted =
          CreateHostedCallLog(script, history.host_scripts[index], call_index);
    for (const HostChangeRecord& start : history.host_scripts[index].starts) {
      CallLog& log = logs[script.call_id];
      if (start.step.action == HostAction::kRecord)
        log.is_recording_requested.AddWrite({true, start.step.time});
      if (start.step.action == HostAction::kStream)
        log.hosted->stream_time = std::min(log.hosted->stream_time, start.step.time);
    }
  }
  for (auto& [call_id, log] : logs) {
    log.call_id = call_id;
    IndexConnections(log);
    ShareStopRequests(log);
  }
  AddWebhooks(history, logs, findings.webhooks);
  return logs;
}

bool IsLeaveReliable(const LoggedConnection& connection, const ClusterTimeline& cluster) {
  const std::optional<RunTime> time = connection.record->leave_time;
  if (!time || !connection.admitted_time || connection.has_link_fault ||
      connection.record->end_reason != "left")
    return false;
  // The node holds the leave until the cluster can commit it.
  const RunTime commit_time = cluster.FindRecoveryTime(*time, kMessageDelay);
  return !cluster.CanLoseNodeState(connection.record->node_id, *time - kMessageDelay, commit_time);
}

}  // namespace ronde::tools
