#pragma once

#include <deque>

#include "call/controller/breakout_supervisor.h"
#include "call/controller/command_client.h"
#include "call/controller/dial_supervisor.h"
#include "call/controller/dialog_supervisor.h"
#include "call/controller/live_stream_supervisor.h"
#include "call/controller/recorded_meeting.h"
#include "call/controller/recording_monitor.h"
#include "call/controller/slot_tracker.h"
#include "call/controller/speech_coverage.h"
#include "call/controller/streamed_meeting.h"
#include "call/state/call_store.h"

namespace ronde {

// Turns the requests and the timeouts of one call into commands of its CallStore. It runs on the node of the
// call's controller, and exists while the call has edges, requests or a pending timeout.
class CallCoordinator {
 public:
  enum class Verdict : uint8_t {
    kAccepted,
    kDeferred,  // It returns to a call that records or streams a later meeting, which takes a commit.
    kEnded,
  };
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  // The arguments must outlive this object.
  CallCoordinator(const ControllerContext& context, const CallStoreContext& store_context,
                  RecordingService& recording_service, CallId call_id);

  // For the CallController. `on_changed` tells it that a result of this object may have changed. After a
  // commit, it runs before the requests are answered.
  Registration AttachController(std::function<void(bool is_commit)> on_changed);
  // See `CallStore::FindRecord`.
  const CallRecord* FindRecord() const { return store_.FindRecord(); }
  // Without the record, every session is accepted.
  Verdict JudgeSession(const Participant& participant) const;
  // For each connection of an edge's report that is not ended. See `PresenceTracker::HandleConnection`.
  void HandleConnection(const Participant& participant, std::optional<TimeDelta> loss_age);
  void HandleQuality(ParticipantId participant_id, const QualitySample& sample) {
    presence_.HandleQuality(participant_id, sample);
  }
  void HandleRefusedJoin(const std::string& identity, TimeDelta retry_after) {
    presence_.HandleRefusedJoin(identity, {}, retry_after);
  }
  // Another node has a session or settings with this number. The call is read again if the record lacks it.
  void CheckSequence(uint64_t sequence);
  // Until the record is read, the recording of an earlier controller's state goes on.
  void AdoptRecording(const CallState& state);
  bool IsRecorded() const;
  // The recorded meeting has participants, or has lost some.
  bool MayMeetingResume() const;
  RecordingMonitor& GetRecordingMonitor() { return monitor_; }
  const RecordingMonitor& GetRecordingMonitor() const { return monitor_; }

  void SetSlotDemand(SlotDemand demand) { slots_.SetDemand(demand); }
  // Returns nothing unless the call's tenant has a limit of slots.
  std::optional<SlotAllowance> FindSlotAllowance() const;

  void HandleSpeechStatus(const NodeIdentity& edge_node, const EdgeReport& report);
  // See `EdgeReportResponse::is_speech_edge`.
  bool IsSpeechEdge(const NodeIdentity& edge_node) const;
  SpeechCoverage& GetSpeechCoverage() { return speech_coverage_; }
  DialogSupervisor& GetDialogs() { return dialogs_; }

  void HandleJoin(const JoinCallRequest& request, const Callback<JoinOutcome>& callback);
  void HandleDepartures(std::span<const Departure> departures, const Callback<std::monostate>& callback);
  // `requester` is the participant who has sent it.
  void HandleCommand(const CommandRequest& request, std::optional<ParticipantId> requester,
                     Callback<CommandResponse> callback);

  // Returns nothing until the record is read.
  std::optional<BreakoutPresence> DescribeBreakout(const BreakoutPresenceRequest& request) const;
  // See SecureCallRequest.
  void SecureCall(const Callback<std::monostate>& callback);
  // Whether the call may have another home. The call is then read again, for the sender's next attempt.
  bool ProbeAbsence();

  void HandleNodeRevoked();
  // The call may have a timeout pending, so this object stays until it has read the call.
  void Wake() { is_woken_ = true; }
  // Call a few times per second. Returns false once this object has nothing left to do.
  bool RunMaintenance();
  // Call before this object is destroyed with requests.
  void FailRequests(const Error& error);

 private:
  struct RecordingRequest {
    CommandRequest request;
    std::optional<ParticipantId> requester;
    Timestamp arrival_time;
    Timestamp deadline;
    Callback<CommandResponse> callback;
  };

  std::vector<CallCommand> ListDueCommands(const CallRecord& record) const;
  // False while a later meeting has taken the place of the recorded one.
  bool MayRecordSpeech(const CallRecord& record) const;
  void ListSpeechEdgeUpdate(const CallRecord& record, std::vector<CallCommand>& commands) const;
  // Precedes a command that stops the recording, so that its list of edges is complete and has current times.
  CallCommand CreateStopPreparation(const CallRecord& record) const;
  // Adds that command as a request.
  void PrepareStop(Timestamp deadline);
  // An empty `identity` stands for one that has not been in the meeting.
  MeetingVerdict JudgeEntry(const CallRecord& record, const std::string& identity) const;
  void ProbeAndCommitJoin(const NewSession& session, Timestamp deadline,
                          const Callback<JoinOutcome>& callback);
  // For an admission that follows the streamed meeting.
  void EndStreamedMeeting();
  void CommitJoin(const NewSession& session, Timestamp deadline, const Callback<JoinOutcome>& callback);
  void HandleRecord(const CallChanges* changes);
  void HandleObservation();
  void AddCommand(const CommandRequest& request, Timestamp deadline,
                  std::function<CallCommand(const CallRecord&)> create_command,
                  Callback<CommandResponse> callback);
  // Starts and stops keep their order, although a start has to wait for `PrepareStart`.
  void StartRecordingRequest();
  Task<Status> PrepareStart(RecordingId recording_id, Timestamp deadline);

  const ControllerContext& context_;
  RecordingService& recording_service_;
  const CallId call_id_;
  std::function<void(bool is_commit)> on_changed_;
  Timestamp next_resume_notice_time_ = Timestamp::min();
  PresenceTracker presence_{context_};
  RecordedMeeting meeting_;
  StreamedMeeting streamed_meeting_{context_, call_id_, presence_, [this] { store_.ScheduleCommit(); }};
  RecordingMonitor monitor_;
  SpeechCoverage speech_coverage_{context_, recording_service_, call_id_};
  DialSupervisor dials_{context_, call_id_};
  BreakoutSupervisor breakout_supervisor_{context_, call_id_};
  SlotTracker slots_{context_.scheduler, [this] { HandleObservation(); }};
  LiveStreamSupervisor live_streams_{context_, call_id_};
  CallStore store_;
  DialogSupervisor dialogs_{context_, call_id_, store_};
  uint64_t checked_sequence_ = 0;
  // The joins that wait for a Barrier, until their edges cancel them.
  std::multiset<ParticipantId> probed_join_ids_;
  std::deque<RecordingRequest> recording_requests_;
  Timestamp request_time_ = context_.scheduler.GetNow();
  bool is_woken_ = false;
  TaskSet tasks_;
};

}  // namespace ronde
