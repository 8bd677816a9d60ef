#include "call/controller/recorded_meeting.h"

#include <algorithm>

#include "call/state/waiting_session.h"

namespace ronde {
namespace {

// After a takeover, the last saved frame can be this much older than the meeting's last participant.
constexpr TimeDelta kActivityTolerance = 1s;

// A room cannot resume by itself, so its next call replaces the resume that a failed node has prevented.
TimeDelta GetMaxJoinDelay(const Exclusion& exclusion) {
  if (exclusion.is_redial) return kResumeTimeout;
  return exclusion.is_rejoin ? kRejoinTimeout : kResumeGracePeriod;
}

}  // namespace

RecordedMeeting::RecordedMeeting(const ControllerContext& context, const CallId& call_id,
                                 const PresenceTracker& presence, RecordingService& recording_service,
                                 std::function<void()> on_changed)
    : context_(context),
      presence_(presence),
      recording_service_(recording_service),
      on_changed_(std::move(on_changed)),
      meeting_presence_(context, call_id, presence, on_changed_),
      tasks_(context.scheduler) {}

void RecordedMeeting::HandleRecord(const CallRecord& record) {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  const WallTime now = context_.scheduler.GetWallTime();
  // A call without a head can still be inherited from a lost cell.
  if (!std::exchange(has_record_, record.head.sequence != 0) && recording && recording->IsBound() &&
      !recording->absence)
    takeover_ = {recording->id, now, record.head.presence_time};
  if (takeover_ && (!recording || recording->id != takeover_->recording_id)) takeover_.reset();
  if (recording && recording->absence) deadlines_ = GetDeadlines(*recording, *recording->absence);
  if (recording && recording->exclusion) RunMaintenance(record);
}

void RecordedMeeting::HandleConnectedSession(const CallRecord& record, const SessionRecord& session) {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  // The return of a session that had timed out binds a waiting recording by itself.
  if (!recording || !record.IsAdmitted(session) ||
      (recording->IsBound() ? !recording->Includes(session) : session.timeout.has_value()))
    return;
  const bool had_continued = HasContinued(*recording);
  connection_sequence_ = record.head.sequence;
  takeover_.reset();
  if (HasContinued(*recording) != had_continued) on_changed_();
}

// Only the saved segments can tell a new participant who follows a failover at once from one who follows an
// outage of any length.
void RecordedMeeting::RunMaintenance(const CallRecord& record) {
  meeting_presence_.RunMaintenance(record, FindMeeting(record));
  // The edges have reported what became of each session.
  if (takeover_ && !record.head.recording->exclusion.value_or(Exclusion()).is_rejoin &&
      std::ranges::none_of(record.GetSessions(), [this](const auto& entry) {
        return presence_.GetPresence(entry.first).is_inherited;
      }))
    takeover_.reset();
  if (!takeover_ || takeover_->is_activity_read || !record.head.recording->exclusion ||
      tasks_.GetTaskCount() > 0)
    return;
  tasks_.AddTask(recording_service_.FindLastActivityTime(takeover_->recording_id),
                 [this](const Result<RecordingService::LastActivity>& activity) {
                   if (!activity || !takeover_) return;
                   // A composite without a controller records frozen tiles until it stops by itself.
                   takeover_->activity_time =
                       std::max(takeover_->activity_time,
                                std::min(activity->time + kActivityTolerance, takeover_->time));
                   takeover_->is_activity_read = !activity->is_lower_bound;
                   on_changed_();
                 });
}

bool RecordedMeeting::HasContinued(const RecordingIntent& recording) const {
  if (recording.IsBound() && !recording.absence && !recording.exclusion) return false;
  if (connection_sequence_ >= recording.sequence) return true;
  if (!takeover_ || takeover_->recording_id != recording.id || !recording.exclusion) return false;
  const TimeDelta delay = recording.exclusion->join_time - takeover_->activity_time;
  return delay >= -kMaxMeetingClockError && delay <= GetMaxJoinDelay(*recording.exclusion);
}

bool RecordedMeeting::IsRecorded(const CallRecord& record) const {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  return recording && recording->IsBound() && (!recording->exclusion || HasContinued(*recording));
}

bool RecordedMeeting::MayResume(const CallRecord& record) const {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  return recording && (!recording->absence || recording->absence->reason == StopReason::kParticipantsLost);
}

bool RecordedMeeting::IsPresenceKnown(const CallRecord& record) const {
  return presence_.HasListenedFor(kResumeGracePeriod) || !HasAdmittedSession(record) ||
         std::ranges::any_of(record.GetSessions(), [&](const auto& entry) {
           const std::optional<RecordingIntent>& recording = record.head.recording;
           return !presence_.GetPresence(entry.first).loss_time && record.IsAdmitted(entry.second) &&
                  (!recording || !recording->IsBound() || recording->Includes(entry.second));
         });
}

bool RecordedMeeting::HasParticipants(const CallRecord& record) const {
  return std::ranges::any_of(record.GetSessions(), [&](const auto& entry) {
    return presence_.IsPresent(entry.first) && record.IsAdmitted(entry.second);
  });
}

std::optional<Absence> RecordedMeeting::FindAbsence(const CallRecord& record) const {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  if (!recording || !recording->IsBound() || HasContinued(*recording)) return std::nullopt;
  if (recording->absence) return recording->absence;
  return meeting_presence_.FindAbsence(record, *FindMeeting(record));
}

std::optional<Meeting> RecordedMeeting::FindMeeting(const CallRecord& record) const {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  if (!recording || !recording->IsBound()) return std::nullopt;
  return Meeting{.includes = std::bind_front(&CallRecord::IsRecorded, &record),
                 .start_time = GetCreationTime(recording->id),
                 .last_leave = recording->last_leave,
                 .inherited_time = takeover_ ? takeover_->activity_time : record.head.presence_time,
                 .leave_timeout = kRejoinTimeout,
                 .loss_timeout = kResumeTimeout,
                 .end_sequence = recording->exclusion ? recording->exclusion->sequence : UINT64_MAX};
}

RecordedMeeting::Deadlines RecordedMeeting::GetDeadlines(const RecordingIntent& recording,
                                                         const Absence& absence) const {
  if (recording.absence && deadlines_.sequence == recording.sequence) return deadlines_;
  const Timestamp empty_time = presence_.ToPastTimestamp(absence.empty_time);
  const bool has_clock_stepped =
      absence.empty_time > context_.scheduler.GetWallTime() + kMaxMeetingClockError;
  return {recording.sequence,
          has_clock_stepped ? Timestamp::min() : empty_time + (absence.max_join_time - absence.empty_time),
          empty_time + (absence.stop_deadline - absence.empty_time)};
}

std::optional<Absence> RecordedMeeting::FindAbsenceForJoin(const CallRecord& record,
                                                           const std::string& identity) const {
  const std::optional<Absence> absence = FindAbsence(record);
  if (!absence) return absence;
  const RecordingIntent& recording = *record.head.recording;
  const Meeting meeting = *FindMeeting(record);
  const std::optional<TimeDelta> rejoin_extension =
      meeting_presence_.FindRejoinExtension(record, meeting, identity);
  if (!rejoin_extension && recording.exclusion) return absence;
  const TimeDelta extension =
      rejoin_extension ? *rejoin_extension : meeting_presence_.GetLeaverExtension(record, meeting, identity);
  return context_.scheduler.GetNow() - extension > GetDeadlines(recording, *absence).max_join_time
             ? absence
             : std::nullopt;
}

std::optional<Absence> RecordedMeeting::FindSettledAbsence(const CallRecord& record) const {
  const std::optional<Absence> absence = FindAbsence(record);
  if (!absence || record.head.recording->absence || absence->reason == StopReason::kParticipantsLeft)
    return absence;
  // The connections of a failed node return within the grace period, and then cost no write.
  const bool has_grace_passed =
      absence->stop_deadline - kResumeTimeout + kResumeGracePeriod <= context_.scheduler.GetWallTime();
  return has_grace_passed && presence_.HasListenedFor(kResumeGracePeriod) ? absence : std::nullopt;
}

std::optional<Absence> RecordedMeeting::FindAbsenceForStart(const CallRecord& record) const {
  const std::optional<Absence> absence = FindSettledAbsence(record);
  return absence && !meeting_presence_.IsInBreakouts(record, *FindMeeting(record)) ? absence : std::nullopt;
}

bool RecordedMeeting::CanJudgeStart(const CallRecord& record, Timestamp arrival_time) const {
  const std::optional<Meeting> meeting = FindMeeting(record);
  return IsPresenceKnown(record) &&
         (!meeting || meeting_presence_.AreBreakoutsKnownSince(record, *meeting, arrival_time));
}

bool RecordedMeeting::IsFromMeeting(const CallRecord& record, const Participant& follower) const {
  const std::optional<Meeting> meeting = FindMeeting(record);
  return !meeting || meeting_presence_.IsFromMeeting(record, *meeting, follower);
}

void RecordedMeeting::ListContinuation(const CallRecord& record, std::vector<CallCommand>& commands) const {
  if (record.head.recording && HasContinued(*record.head.recording))
    return commands.push_back({ContinueRecording()});
  const std::optional<Meeting> meeting = FindMeeting(record);
  if (const auto leave = meeting ? meeting_presence_.FindProlongation(record, *meeting) : std::nullopt)
    commands.push_back({ProlongMeeting{ProlongMeeting::Target::kRecording, *leave}});
}

void RecordedMeeting::ListTimeouts(const CallRecord& record, std::vector<CallCommand>& commands) const {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  if (!recording) return;
  if (!recording->IsBound()) {
    if (context_.scheduler.GetWallTime() - recording->request_time >= kPendingStartTimeout)
      commands.push_back({EndRecording{recording->id, StopReason::kNeverStarted}});
    return;
  }
  const std::optional<Absence> absence = FindSettledAbsence(record);
  if (!absence) return;
  if (!recording->absence) return commands.push_back({MarkAbsence{*absence}});
  if (context_.scheduler.GetNow() < GetDeadlines(*recording, *absence).stop_time ||
      (recording->AwaitsResume() && !presence_.HasListenedFor(kParticipantTimeout)) ||
      meeting_presence_.AwaitsBreakouts(record, *FindMeeting(record))) {
    const TimeDelta age = context_.scheduler.GetWallTime() - recording->confirmation_time;
    if (recording->AwaitsResume() && std::chrono::abs(age) >= kAbsenceConfirmationInterval)
      commands.push_back({ConfirmAbsence()});
    return;
  }
  // The meeting may have gone on without a writer until the takeover, which only the predecessor knew.
  if (takeover_ && recording->has_media && absence->reason == StopReason::kParticipantsLost)
    commands.push_back({ReportMissingEncoder{takeover_->time - kMaxMeetingClockError, takeover_->time}});
  commands.push_back({EndRecording{recording->id, absence->reason, absence->empty_time}});
}

}  // namespace ronde
