#pragma once

#include <map>

#include "call/controller/controller_context.h"
#include "call/protocol/call_messages.h"
#include "call/state/call_commands.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Keeps `RecordingIntent::speech_edges` current. An edge that can receive speech is listed until it confirms
// that all of it is in a committed ledger or marker. The removal of any other edge commits a marker. What
// only this object knows can narrow a marker, and never cancels it. See docs/develop/speech-coverage.md.
class SpeechCoverage {
 public:
  // `context` and `recording_service` must outlive this object.
  SpeechCoverage(const ControllerContext& context, RecordingService& recording_service, CallId call_id);

  // Takes the committed record.
  void HandleRecord(const CallRecord& record);
  // The edge has a join with a microphone, which it has sent at `send_time` on its own clock.
  void HandleJoin(const NodeIdentity& node, Timestamp send_time);
  // Returns true if a command may have become due.
  bool HandleReport(const NodeIdentity& node, const EdgeReport& report);
  // `state` is of an earlier controller, and was current `age` ago.
  void AdoptState(const CallState& state, TimeDelta age);
  // Call a few times per second. Returns true while the edges of a stopped recording are unconfirmed.
  bool RunMaintenance();

  // Whether the edge must go on reporting. See `EdgeReportResponse::is_speech_edge`.
  bool IsListed(const NodeIdentity& node) const;
  // Returns `CallState::speech_edges` for a state that names `recording_id`.
  decltype(CallState::speech_edges) DescribeEdges(const std::optional<RecordingId>& recording_id) const;
  // Returns the unconfirmed edges for the start or the stop of `recording_id`, with their latest times.
  SpeechEdges ListUnconfirmedEdges(const RecordingId& recording_id) const;
  // `record` must have a recording. `is_recorded` is false while the participants are not part of it.
  UpdateSpeechEdges CreateUpdate(const CallRecord& record, bool is_recorded) const;

 private:
  struct Edge {
    bool has_microphone = false;
    bool has_uncommitted_speech = false;
    // It has had neither before this time.
    WallTime start_time;
    // Its speech before `covered_time` is in a ledger or a marker of this recording.
    std::optional<RecordingId> recording_id;
    WallTime covered_time;
    // Of its latest report or join, on its own clock.
    Timestamp send_time = Timestamp::min();
    Timestamp receive_time;
    Timestamp probe_time;
    std::optional<WallTime> failure_time;
    bool is_committed = false;  // The committed record lists it.

    bool CanHaveSpeech() const { return has_microphone || has_uncommitted_speech; }
    // An edge that has not learnt of a recording may hold speech for it.
    bool IsUnconfirmed(const RecordingId& id) const {
      return CanHaveSpeech() || (is_committed && recording_id != id);
    }
    WallTime GetCoveredTime(const RecordingId& id) const {
      return recording_id == id ? covered_time : std::max(start_time, GetCreationTime(id));
    }
  };

  // Adds an edge of which only an earlier controller has had reports. Returns null if it is known.
  Edge* AdoptEdge(const NodeIdentity& node, WallTime start_time);
  void DetectFailures();
  Task<Status> ConfirmStop(RecordingId recording_id);

  const ControllerContext& context_;
  RecordingService& recording_service_;
  const CallId call_id_;
  std::map<NodeIdentity, Edge> edges_;
  std::optional<RecordingId> recording_id_;  // Of the committed record.
  // Those of the recordings for which `ConfirmStop` runs.
  std::set<NodeIdentity> stopping_edges_;
  // Since then this node has had authority, so that it could receive reports.
  Timestamp listen_start_time_ = context_.scheduler.GetNow();
  TaskSet tasks_;
};

// Commits the markers that remote edges request. They need no controller, and the call may have ended.
class LostSpeechHandler {
 public:
  // The arguments must outlive this object.
  LostSpeechHandler(const ControllerContext& context, RecordingCatalog& catalog);

 private:
  TaskSet tasks_;
  Registration handler_;
};

}  // namespace ronde
