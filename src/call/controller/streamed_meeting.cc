#include "call/controller/streamed_meeting.h"

#include "call/state/waiting_session.h"

namespace ronde {

std::optional<Meeting> StreamedMeeting::FindMeeting(const CallRecord& record) const {
  if (!record.head.active_stream_count) return std::nullopt;
  WallTime start_time = WallTime::max();
  for (const auto& [id, stream] : record.live_streams) {
    if (stream.progress.IsStarted()) start_time = std::min(start_time, stream.creation_time);
  }
  if (start_time == WallTime::max()) return std::nullopt;
  const auto includes = [&record, start_time](const SessionRecord& session) {
    const std::optional<SessionTimeout>& timeout = session.timeout;
    return !session.is_moved && record.IsAdmitted(session) &&
           (!timeout || (!timeout->was_waiting && timeout->loss_time + kResumeGracePeriod >= start_time));
  };
  // After a step of the clock, a meeting without sessions ends at once.
  const std::optional<RecordedLeave>& leave = record.head.streamed_leave;
  const bool has_leave = leave && leave->time <= context_.scheduler.GetWallTime() + kMaxMeetingClockError;
  // A stream saves nothing that would show until when the inherited sessions were connected.
  return Meeting{.includes = includes,
                 .start_time = start_time,
                 .last_leave = has_leave ? *leave : RecordedLeave(),
                 .leave_timeout = kEmptyMeetingTimeout,
                 .loss_timeout = kParticipantTimeout + kEmptyMeetingTimeout};
}

MeetingVerdict::Streams StreamedMeeting::JudgeEntry(const CallRecord& record,
                                                    const std::string& identity) const {
  using Verdict = MeetingVerdict::Streams;
  std::optional<Meeting> meeting = FindMeeting(record);
  if (!meeting || !meeting_presence_.FindAbsence(record, *meeting)) return Verdict::kContinue;
  const std::optional<TimeDelta> rejoin_extension =
      meeting_presence_.FindRejoinExtension(record, *meeting, identity);
  if (rejoin_extension &&
      (presence_.IsTakeoverPrompt() ||
       presence_.ToWallTime(presence_.GetTakeoverAvailabilityTime()) <= meeting->start_time))
    meeting->inherited_time = presence_.ToWallTime(presence_.GetTakeoverTime());
  const TimeDelta extension =
      rejoin_extension ? *rejoin_extension : meeting_presence_.GetLeaverExtension(record, *meeting, identity);
  if (context_.scheduler.GetWallTime() - extension <=
      meeting_presence_.FindAbsence(record, *meeting)->max_join_time)
    return Verdict::kContinue;
  // A stop is final, so it waits for the participants that may be resuming.
  const bool is_presence_known = presence_.HasListenedFor(kResumeGracePeriod) || !HasAdmittedSession(record);
  return is_presence_known && meeting_presence_.AreBreakoutsKnown(record, *meeting) ? Verdict::kEnd
                                                                                    : Verdict::kUnknown;
}

bool StreamedMeeting::IsFromEarlierMeeting(const CallRecord& record, const SessionRecord& session) const {
  const std::optional<Meeting> meeting = session.timeout ? FindMeeting(record) : std::nullopt;
  return meeting && record.IsAdmitted(session) && !meeting->includes(session);
}

bool StreamedMeeting::IsFromMeeting(const CallRecord& record, const Participant& follower) const {
  const std::optional<Meeting> meeting = FindMeeting(record);
  return !meeting || meeting_presence_.IsFromMeeting(record, *meeting, follower);
}

void StreamedMeeting::ListContinuation(const CallRecord& record, std::vector<CallCommand>& commands) const {
  const std::optional<Meeting> meeting = FindMeeting(record);
  if (const auto leave = meeting ? meeting_presence_.FindProlongation(record, *meeting) : std::nullopt)
    commands.push_back({ProlongMeeting{ProlongMeeting::Target::kLiveStreams, *leave}});
}

void StreamedMeeting::ListTimeouts(const CallRecord& record, std::vector<CallCommand>& commands) const {
  const std::optional<Meeting> meeting = FindMeeting(record);
  const std::optional<Absence> absence =
      meeting ? meeting_presence_.FindAbsence(record, *meeting) : std::nullopt;
  if (!absence || context_.scheduler.GetWallTime() < absence->stop_deadline ||
      (!presence_.HasListenedFor(kParticipantTimeout) && HasAdmittedSession(record)) ||
      meeting_presence_.AwaitsBreakouts(record, *meeting))
    return;
  // A final record names its last writer, which is told to stop.
  for (const auto& [id, stream] : record.live_streams) {
    if (stream.progress.IsStarted()) {
      commands.push_back({UpdateLiveStream{
          id, stream.writer, {LiveStreamState::kStopped, LiveStreamReason::kMeetingEnded}}});
    }
  }
}

}  // namespace ronde
