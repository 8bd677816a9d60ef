#pragma once

#include "base/io/backoff.h"
#include "call/controller/call_observer.h"
#include "call/controller/controller_context.h"
#include "call/controller/meeting_binding.h"
#include "call/protocol/meeting_note.h"
#include "recording/model/meeting_status.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Keeps one call and its active recording in agreement: it decides whether the call is recorded now, writes
// what only the controller knows into the record, and stops the recording once its meeting is over. It exists
// while the call has a controller or an active recording, and a successor needs only the record.
//
// A stop takes two writes. The first, a pending stop, reaches the call's current controller, which withdraws
// it if the meeting is in progress there. So a superseded supervisor, which sees an empty call, stops
// nothing.
class RecordingSupervisor {
 public:
  // `observer` may be null.
  RecordingSupervisor(const ControllerContext& context, RecordingService& recording_service,
                      CallObserver* observer, CallId call_id);

  // For the call's controller. `on_changed` asks it to call `FillState` from a later task.
  Registration AttachController(std::function<void()> on_changed);
  void HandleReport(const EdgeReport& report, EdgeReportResponse& response);
  // The settings have evicted a listed participant, who was present until `presence_time`. It cannot resume,
  // although its edge has not reported that yet.
  void HandleEviction(const Participant& participant, WallTime presence_time) {
    meeting_.HandleDeparture({participant, DepartureReason::kRemoved, presence_time},
                             context_.scheduler.GetWallTime());
  }
  // Runs `task` once no recording can take a later meeting for the current one: the call has no recording
  // that waits, or the meeting's note is durable. It replaces a waiting task of the same edge, and is dropped
  // with the controller. Call `FillState` afterwards.
  void RunWhenMeetingIsDurable(NodeId edge_node, std::function<void()> task);
  // Presumes the recording of an earlier controller's `state`, until the catalog has been read.
  void AdoptState(const CallState& state, std::optional<WallTime> presence_time);
  // Until then renditions must be left alone, because a request without the recording would end its writer.
  bool IsRecordingKnown() const { return lookup_state_ != LookupState::kUnknown; }
  bool MayHaveRecording() const {
    return recording_id_ || lookup_state_ != LookupState::kRead || announced_revision_ > known_revision_;
  }
  // The recorded meeting has participants, or has lost some.
  bool MayMeetingResume() const;
  // Returns the live node that had the writer when the meeting last lost all its participants.
  std::optional<NodeIdentity> FindSuspendedWriter() const {
    return suspended_writer_ && !context_.membership.IsRevoked(*suspended_writer_) ? suspended_writer_
                                                                                   : std::nullopt;
  }
  // Writes the meeting and the recording into `state`, whose publishers are current.
  void FillState(bool has_confirmed_participant, CallState& state);
  // An end stops every recording that was started before it.
  void ApplySettings(const CallSettings& settings);
  void SetCompositeRefused(bool is_refused);

  void HandleChange(const RecordingChange& change);
  void HandleWriterStatus(NodeIdentity writer, const WriterStatus& status);
  // Call a few times per second.
  void RunMaintenance();

  // Tells a start request whether it can rely on the recording of `change`.
  MeetingStatus GetMeetingStatus(const RecordingChange& change) const;
  bool HasController() const { return on_changed_ != nullptr; }
  bool IsFinished() const;
  // Returns the recording if it is not being saved.
  std::optional<RecordingId> FindUnsavedRecording() const {
    return save_fault_ ? recording_id_ : std::nullopt;
  }

 private:
  enum class LookupState { kUnknown, kCached, kRead };
  using TimeRange = std::pair<WallTime, WallTime>;

  void SetRecordingId(const std::optional<RecordingId>& recording_id);
  void ObserveRecord(const RecordingRecord& record);
  void UpdateMeeting();
  std::optional<Meeting> DescribeMeeting() const;
  bool HasCallEnded() const;
  // The call has participants, and the recording waits for others.
  bool IsSuspended() const;
  // Omits the notes of refused joins and of losses.
  std::vector<MeetingNote> ListNotes() const;
  // False while a recording may exist whose record this object lacks.
  bool IsRecordKnown() const;
  // The record still waits for a meeting, although there has been one.
  bool IsRecordUnbound() const;
  bool IsMeetingDurable() const;
  void UpdateMeetingNote();
  // Keeps `unwritten_refusal_` and the end of its meeting on other nodes.
  void UpdateRefusalNote();
  // Keeps the `max_join_time` of a meeting without connected participants on other nodes, unless the record
  // implies it.
  void UpdateLossNote();
  // Returns `MeetingLoss::max_join_time` of the last noted loss, unless the meeting has continued after it.
  std::optional<WallTime> FindNotedMaxJoinTime(WallTime activity_time) const;
  void RunWaitingAdmissions();
  // `time` is when a publisher joined. Only a resumed or replaced session can correct a known start.
  void UpdateVideoStart(WallTime time, bool is_earlier_session);
  // The composite has been refused from `start_time` until now.
  void AddRefusal(WallTime start_time);
  void SetSaveFault(std::optional<SaveFault> fault, std::string_view detail = {});
  // Returns true if it has changed `record`.
  bool EditRecord(RecordingRecord& record) const;

  // Starts the next operation on the metadata store, unless one is running.
  void Reconcile();
  Task<Status> ReadRecord();
  Task<Status> ReadLastActivityTime();
  Task<Status> WriteRecord();
  // For a recording that was stopped before `refusal` could be written.
  Task<Status> WriteLateRefusal(RecordingId recording_id, TimeRange refusal);

  const ControllerContext& context_;
  RecordingService& recording_service_;
  CallObserver* const observer_;
  const CallId call_id_;
  const Timestamp creation_time_;
  std::function<void()> on_changed_;

  LookupState lookup_state_ = LookupState::kUnknown;
  std::optional<RecordingId> recording_id_;
  std::optional<RecordingRecord> record_;
  // Of the newest change that is included above, and of the newest one that a notice has named.
  Revision known_revision_ = 0;
  Revision announced_revision_ = 0;
  bool needs_read_ = false;
  Timestamp confirmation_time_;  // Of the last read or notice.

  MeetingTracker meeting_;
  MeetingBinding binding_;
  MeetingNoteAuthor meeting_note_;
  MeetingNoteAuthor refusal_note_;
  MeetingNoteAuthor loss_note_;
  int noted_meeting_number_ = 0;
  std::map<NodeId, std::function<void()>> waiting_admissions_;
  CallSettings settings_;
  std::optional<WallTime> call_end_time_;
  std::optional<Timestamp> suspension_time_;
  // The meeting began under an earlier supervisor.
  bool is_meeting_inherited_ = false;
  std::optional<WallTime> earliest_publisher_join_time_;
  bool is_recording_ = false;
  // When the record's pending stop may be executed, and when a withdrawn one may be written again.
  std::optional<Timestamp> stop_time_;
  Timestamp next_pending_stop_time_;

  bool expects_writer_ = false;
  std::optional<WallTime> video_start_time_;
  std::optional<WallTime> corrected_video_start_time_;
  // The earliest of the resumed or replaced sessions that ended before `video_start_time_` was known.
  WallTime departed_publisher_join_time_ = WallTime::max();
  bool is_composite_refused_ = false;
  Timestamp refusal_time_;
  // The observer's last event was a fault, also if the meeting has paused since.
  bool is_fault_reported_ = false;
  // From the first to the last time at which the composite was refused, of those that the record lacks.
  std::optional<TimeRange> unwritten_refusal_;
  std::optional<SaveFault> save_fault_;
  Epoch writer_epoch_{};
  std::optional<NodeIdentity> writer_;
  std::optional<NodeIdentity> suspended_writer_;
  Timestamp writer_deadline_;

  Backoff backoff_;
  Timestamp next_attempt_time_;
  TaskSet tasks_;
  TaskSet late_writes_;
};

}  // namespace ronde
