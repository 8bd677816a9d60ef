// Entries into a meeting and leaves, as its recording and its live streams count them.

#include "call/state/apply_command.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

void MergeLeave(RecordedLeave leave, WallTime now, std::optional<RecordedLeave>& last_leave) {
  // A time in the future is from before a step of the clock.
  if (last_leave && last_leave->time <= now) {
    const WallTime certain_time = std::max(leave.certain_time, last_leave->certain_time);
    if (last_leave->time > leave.time) leave = *last_leave;
    leave.certain_time = certain_time;
  }
  last_leave = std::move(leave);
}

void AddRecordedLeave(Transition& transition, const SessionRecord& session, const RecordedLeave& leave) {
  std::optional<RecordingIntent>& recording = transition.head.recording;
  if (!recording || !transition.record.IsRecorded(session)) return;
  // It had resumed while nothing could be committed, and so no composite could start.
  if (recording->absence && leave.certain_time > recording->absence->empty_time + kResumeGracePeriod)
    std::ignore = Apply(transition, ReportMissingEncoder{recording->absence->empty_time, leave.time});
  MergeLeave(leave, transition.now, recording->last_leave);
  recording->absence.reset();
}

void AddStreamedLeave(Transition& transition, const SessionRecord& session, const RecordedLeave& leave) {
  if (transition.head.active_stream_count && transition.record.IsAdmitted(session))
    MergeLeave(leave, transition.now, transition.head.streamed_leave);
}

// The guest may have lost its connection, so only an edge's report binds a recording that waits for a
// meeting.
Status AdmitToMeeting(Transition& transition, const SessionRecord& session) {
  // The edges apply an admission at once, so the streams' writers must have disconnected before it.
  if (transition.verdict.streams == MeetingVerdict::Streams::kEnd) {
    return Error{ErrorCode::kUnavailable, std::string(kStreamedMeetingOverMessage)};
  }
  const std::optional<RecordingIntent>& recording = transition.head.recording;
  return recording && recording->IsBound() ? EnterMeeting(transition, session, /*has_media=*/false)
                                           : AddStreamedEntry(transition);
}

bool IsWaiting(const CallSettings& settings, const SessionRecord& session) {
  return settings.GetAccess(session.ToParticipant()).is_waiting;
}

}  // namespace

Status AddStreamedEntry(Transition& transition) {
  if (transition.verdict.streams == MeetingVerdict::Streams::kUnknown)
    return Error{ErrorCode::kUnavailable, "it is not yet known whether the streamed meeting has ended"};
  if (transition.verdict.streams == MeetingVerdict::Streams::kEnd)
    StopLiveStreams(transition, LiveStreamReason::kMeetingEnded);
  return kOk;
}

Status EnterMeeting(Transition& transition, const SessionRecord& session, bool has_media) {
  AddRecordedEntry(transition, session, has_media);
  return AddStreamedEntry(transition);
}

void LeaveMeeting(Transition& transition, const SessionRecord& session, WallTime time,
                  TimeDelta uncertainty) {
  const RecordedLeave leave{time, time - uncertainty, session.identity};
  AddRecordedLeave(transition, session, leave);
  AddStreamedLeave(transition, session, leave);
}

// The eviction of a lost participant does not show that it was present.
void EvictFromMeeting(Transition& transition, const SessionRecord& session) {
  const std::optional<RecordingIntent>& recording = transition.head.recording;
  const std::optional<Absence> absence =
      recording && recording->absence ? recording->absence : transition.verdict.absence;
  const WallTime time = absence ? absence->empty_time : transition.now;
  AddRecordedLeave(transition, session, {time, time, session.identity});
  if (transition.verdict.streams == MeetingVerdict::Streams::kContinue)
    AddStreamedLeave(transition, session, {transition.now, transition.now, session.identity});
}

Status ApplyWaitingChanges(Transition& transition, const std::string& identity,
                           const CallSettings& settings) {
  const CallRecord& record = transition.record;
  if (transition.head.end_sequence != 0) return kOk;
  if (settings.admission_sequence != record.settings.admission_sequence) {
    // The guests share one verdict, so the first stands for all.
    for (const auto& [participant_id, stored] : record.GetSessions()) {
      if (stored.timeout || record.IsAdmitted(stored) || IsWaiting(settings, stored)) continue;
      SessionRecord session = stored;
      session.entry_sequence = settings.admission_sequence;
      return AdmitToMeeting(transition, session);
    }
    return kOk;
  }
  const SessionRecord* stored = record.FindSession(identity);
  if (stored == nullptr || transition.changes.sessions.contains(stored->id) ||
      IsWaiting(settings, *stored) == IsWaiting(record.settings, *stored))
    return kOk;
  SessionRecord session = *stored;
  if (IsWaiting(settings, session)) {
    EvictFromMeeting(transition, session);
    session.waiting_sequence = transition.TakeSequence();
    transition.changes.sessions[session.id] = session;
    return kOk;
  }
  // It enters when it resumes.
  if (session.timeout) return kOk;
  session.waiting_sequence = 0;
  session.entry_sequence = transition.TakeSequence();
  transition.changes.sessions[session.id] = session;
  return AdmitToMeeting(transition, session);
}

Status Apply(Transition& transition, const ProlongMeeting& command) {
  CallHead& head = transition.head;
  if (command.target == ProlongMeeting::Target::kLiveStreams) {
    if (head.active_stream_count) MergeLeave(command.leave, transition.now, head.streamed_leave);
    return kOk;
  }
  if (!head.recording || !head.recording->IsBound()) return kOk;
  MergeLeave(command.leave, transition.now, head.recording->last_leave);
  return Apply(transition, ContinueRecording());
}

}  // namespace ronde
