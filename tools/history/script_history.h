#pragma once

// What a scripted call's clients and API requests got, and what the webhook receiver got.

#include <deque>
#include <map>
#include <set>

#include "tools/history/client_history.h"
#include "tools/history/recording_history.h"

namespace ronde::tools {

// One attempt.
struct ApiRequestRecord {
  ScriptAction action{};
  std::string subject;  // The identity or the recording ID in the request's path.
  NodeId node_id{};
  RunTime send_time{};
  RunTime end_time{};
  int status = 0;  // Zero without a response.
  std::string body;

  RONDE_SERIALIZE(action, subject, node_id, send_time, end_time, status, body)
};

struct ScriptClientRecord {
  std::string identity;
  // For a client that starts with a resume token: the participant that got it.
  std::optional<ParticipantId> resumed_participant_id;
  ClientHistory history;

  RONDE_SERIALIZE(identity, resumed_participant_id, history)
};

// A recording of the call, as it was read after the run.
struct ScriptRecordingRecord {
  std::string recording_id;
  std::string stop_reason;
  bool has_gaps = false;
  // The capture times of each participant's camera frames that the recording shows.
  std::map<ParticipantId, std::set<RunTime>> tile_times;
  std::string continued_id;  // Of the recording in a lost cell that it continues.
  std::optional<TrackHistory> speech;

  RONDE_SERIALIZE(recording_id, stop_reason, has_gaps, tile_times, continued_id, speech)
};

struct ScriptHistory {
  // One per `join` and `resume` step. A step that had no effect leaves its client without connections.
  std::vector<ScriptClientRecord> clients;
  std::vector<ApiRequestRecord> requests;  // By end time.
  std::vector<ScriptRecordingRecord> recordings;
  std::string error;  // Why `recordings` is incomplete.
  // By recording ID: what was read at the first answer to a stop with the state "stopped".
  std::map<std::string, TrackHistory> first_speech;

  RONDE_SERIALIZE(clients, requests, recordings, error, first_speech)
};

// One step of a HostScript, with all its requests and their attempts.
struct HostChangeRecord {
  HostStep step;
  std::optional<RunTime> confirm_time;  // When each request had succeeded.
  bool has_unknown_attempt = false;     // It may take effect at any later time.
  std::string refusal;                  // Of a request with a status from 400 to 499.
  RunTime refusal_time = RunTime::max();

  RONDE_SERIALIZE(step, confirm_time, has_unknown_attempt, refusal, refusal_time)
};

struct HostScriptHistory {
  std::deque<ScriptClientRecord> clients;  // In order of their start.
  std::deque<HostChangeRecord> changes;    // In order of sending.
  // At the end of the run: the identities that had a client, and those that the API listed, by call index.
  std::set<std::string> running_identities;
  std::map<int, std::set<std::string>> listed_identities;
  std::deque<HostChangeRecord> starts;  // Of recordings and streams.

  RONDE_SERIALIZE(clients, changes, running_identities, listed_identities, starts)
};

// A request that the receiver processed, whether or not it acknowledged it.
struct WebhookRequestRecord {
  RunTime time{};
  std::string body;

  RONDE_SERIALIZE(time, body)
};

}  // namespace ronde::tools
