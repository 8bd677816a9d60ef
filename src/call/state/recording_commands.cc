// The active recording, and the meeting to which it is bound.

#include <fmt/format.h>

#include "call/state/transition.h"
#include "recording/model/recording_id.h"

namespace ronde {
namespace {

using EditType = RecordingEdit::Type;

// Two nodes' readings of the cluster clock differ by less.
constexpr TimeDelta kClockTolerance = 50ms;
// From the last confirmation of an absence to a successor's claim, unless etcd or the successor was down.
constexpr TimeDelta kMaxUnconfirmedDuration = kAbsenceConfirmationInterval + 3s;

// Requests of different nodes have no sequence number before they arrive, so only their times can show that
// one was delayed. This can only refuse a request.
bool IsDelayedBeyond(WallTime request_time, std::optional<WallTime> later_time, WallTime now) {
  return later_time > request_time + kClockTolerance && later_time <= now;
}

CallEvent& AddRecordingEvent(Transition& transition, CallEventType type) {
  CallEvent& event = transition.AddEvent(type);
  event.recording_id = transition.head.recording->id;
  return event;
}

void BindRecording(Transition& transition, uint64_t sequence) {
  RecordingIntent& recording = *transition.head.recording;
  recording.binding_sequence = sequence;
  recording.entry_count = 1;
  transition.EditRecording(EditType::kBind, transition.now);
}

}  // namespace

void AddRecordedEntry(Transition& transition, const SessionRecord& session, bool has_media) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording) return;
  const CallRecord& record = transition.record;
  const std::optional<Absence>& absence = transition.verdict.absence;
  const SessionRecord* predecessor = record.FindSession(session.identity);
  const bool is_redial =
      session.dialog && (absence || recording->exclusion) &&
      record.FindRoom(session.identity, std::bind_front(&CallRecord::IsRecorded, &record)) != nullptr;
  const bool is_rejoin = is_redial || (predecessor != nullptr && record.IsRecorded(*predecessor));
  const WallTime join_time =
      is_rejoin ? transition.verdict.first_attempt_time.value_or(transition.now) : transition.now;
  if (recording->exclusion) {
    // A new participant who came first does not keep an earlier one from continuing the meeting. A room that
    // was lost in a breakout has no predecessor in this call, so only the verdict recognises it.
    if ((is_rejoin || session.dialog) && !absence) {
      std::ignore = Apply(transition, ContinueRecording());
    } else if ((is_rejoin && !recording->exclusion->is_rejoin) ||
               (is_redial && !recording->exclusion->is_redial)) {
      recording->exclusion = {recording->exclusion->sequence, join_time, is_rejoin, is_redial,
                              recording->exclusion->admission_sequence};
    }
    return;
  }
  if (!recording->IsBound()) {
    BindRecording(transition, session.entry_sequence);
  } else if (absence) {
    std::ignore = Apply(transition, MarkAbsence{*absence});
    recording->exclusion = {session.entry_sequence, join_time, is_rejoin, is_redial,
                            record.settings.admission_sequence};
    return;
  } else {
    recording->absence.reset();
    ++recording->entry_count;
  }
  if (has_media) std::ignore = Apply(transition, ReportMediaStart{transition.now});
}

void RemoveRecordedEntry(Transition& transition, const SessionRecord& session) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!transition.record.IsRecorded(session) || session.entry_sequence < recording->binding_sequence ||
      --recording->entry_count > 0)
    return;
  const bool has_later_sessions = recording->exclusion.has_value();
  recording = {.id = recording->id,
               .request_time = recording->request_time,
               .sequence = transition.TakeSequence(),
               .fault = recording->fault,
               .earlier_ids = recording->earlier_ids,
               .speech_edges = recording->speech_edges};
  transition.EditRecording(EditType::kUnbind, transition.now);
  if (has_later_sessions) BindRecording(transition, transition.TakeSequence());
}

void MarkUnconfirmedAbsence(Transition& transition, std::optional<WallTime> resume_time) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording || !recording->AwaitsResume()) return;
  const WallTime start_time = std::exchange(recording->confirmation_time, transition.now);
  const bool has_resumed = resume_time && *resume_time >= start_time;
  if (!has_resumed && transition.now - start_time <= kMaxUnconfirmedDuration) return;
  std::ignore = Apply(transition, ReportMissingEncoder{start_time, transition.now});
  MarkLostSpeech(transition, {.start_time = start_time, .end_time = transition.now});
  recording->unconfirmed_end_time = transition.now;
}

void StopActiveRecording(Transition& transition, StopReason reason, WallTime time) {
  if (!transition.head.recording) return;
  if (reason == StopReason::kParticipantsLost)
    time = std::max(time, transition.head.recording->unconfirmed_end_time.value_or(time));
  // The rebuild of the catalog stops that record, and the call must not wait for it.
  if (reason != StopReason::kCatalogRestored) {
    RecordingEdit& stop = transition.EditRecording(EditType::kStop, time);
    stop.stop_reason = reason;
    stop.composite = transition.head.recording->composite;
    if (transition.head.recording->IsBound()) stop.speech_edges = transition.head.recording->speech_edges;
  }
  AddRecordingEvent(transition, CallEventType::kRecordingStopped).stop_reason = reason;
  transition.changes.result.recording_id = transition.head.recording->id;
  transition.head.recording.reset();
}

void EndCallRecording(Transition& transition) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  const WallTime now = transition.now;
  if (!recording || !IsDelayedBeyond(transition.request_time, recording->request_time, now) ||
      (recording->IsBound() && GetCreationTime(recording->id) < transition.request_time))
    return StopActiveRecording(transition, StopReason::kCallEnded, now);
  // If it has a meeting, that ends here, and no join continues it.
  recording->absence.reset();
  std::ignore = Apply(transition, MarkAbsence{{now, now - kRejoinTimeout, now + kRejoinTimeout}});
}

Status Apply(Transition& transition, const BeginRecording& command) {
  CallHead& head = transition.head;
  if (IsDelayedBeyond(command.request_time, head.stop_request_time, transition.now))
    return Error{ErrorCode::kConflict, "a later stop or end of the call has cancelled this start"};
  if (command.requester && transition.record.FindSession(*command.requester) == nullptr)
    return Error{ErrorCode::kConflict, "the participant who requested this start is no longer in the call"};
  if (command.absence) StopActiveRecording(transition, command.absence->reason, command.absence->empty_time);
  if (!head.recording) {
    head.recording = {.id = command.recording_id,
                      .sequence = transition.TakeSequence(),
                      .speech_edges = command.speech_edges};
    transition.EditRecording(EditType::kCreate, transition.now);
    AddRecordingEvent(transition, CallEventType::kRecordingStarted);
  }
  head.recording->request_time = command.request_time;
  if (!head.recording->IsBound() && (command.has_participants || command.requester)) {
    BindRecording(transition, transition.TakeSequence());
    if (command.has_media) std::ignore = Apply(transition, ReportMediaStart{transition.now});
  }
  transition.changes.result.recording_id = head.recording->id;
  return kOk;
}

Status Apply(Transition& transition, const EndRecording& command) {
  CallHead& head = transition.head;
  const bool is_requested = command.reason == StopReason::kRequested;
  if (command.recording_id && (!head.recording || !head.recording->HasId(*command.recording_id))) {
    if (command.reason != StopReason::kCatalogRestored) return kOk;
    CallEvent& event = transition.AddEvent(CallEventType::kRecordingStopped);
    event.recording_id = *command.recording_id;
    event.stop_reason = command.reason;
    return kOk;
  }
  if (!command.recording_id && head.recording &&
      IsDelayedBeyond(command.time, head.recording->request_time, transition.now)) {
    return Error{
        ErrorCode::kConflict,
        fmt::format("recording_id={} was started after this stop, and continues", head.recording->id)};
  }
  if (is_requested) head.stop_request_time = command.time;
  StopActiveRecording(transition, command.reason, is_requested ? transition.now : command.time);
  return kOk;
}

Status Apply(Transition& transition, const MarkAbsence& command) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording || !recording->IsBound() || recording->absence) return kOk;
  recording->absence = command.absence;
  recording->confirmation_time = transition.now;
  recording->sequence = transition.TakeSequence();
  return kOk;
}

Status Apply(Transition& transition, const ConfirmAbsence& /*command*/) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (recording && recording->AwaitsResume()) recording->confirmation_time = transition.now;
  return kOk;
}

Status Apply(Transition& transition, const ContinueRecording& /*command*/) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording) return kOk;
  if (!recording->IsBound()) BindRecording(transition, transition.TakeSequence());
  if (recording->exclusion) ++recording->entry_count;
  recording->absence.reset();
  recording->exclusion.reset();
  return kOk;
}

Status Apply(Transition& transition, const ReportMediaStart& command) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (recording && !std::exchange(recording->has_media, true))
    transition.EditRecording(EditType::kStartMedia, command.time);
  return kOk;
}

Status Apply(Transition& transition, const ReportSaveFault& command) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording || std::exchange(recording->fault, command.fault) == command.fault) return kOk;
  transition.EditRecording(EditType::kSetFault, transition.now).fault = command.fault;
  AddRecordingEvent(transition,
                    command.fault ? CallEventType::kRecordingNotSaving : CallEventType::kRecordingSaving)
      .fault = command.fault;
  return kOk;
}

Status Apply(Transition& transition, const ReportMissingEncoder& command) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (recording && std::exchange(recording->refusal_time, command.end_time) != command.end_time)
    transition.EditRecording(EditType::kMarkMissingEncoder, command.start_time).end_time = command.end_time;
  return kOk;
}

Status Apply(Transition& transition, const ReportUpload& command) {
  CallEvent& event = transition.AddEvent(CallEventType::kRecordingUploaded);
  event.recording_id = command.recording_id;
  event.upload = command.copy;
  return kOk;
}

}  // namespace ronde
