// Meetings and the sessions of their participants.

#include <fmt/format.h>

#include <algorithm>

#include "call/state/transition.h"

namespace ronde {
namespace {

// A join is repeated for about a second.
constexpr TimeDelta kClosedSessionRetention = 10s;
// The sessions of two transactions.
constexpr size_t kMaxClosedSessionCount = 96;

void OpenSession(Transition& transition, SessionRecord session, bool is_resumed) {
  CallHead& head = transition.head;
  if (head.meeting_number == 0) {
    CallEvent& event = transition.AddEvent(CallEventType::kCallStarted);
    event.is_resumed = is_resumed;
    head.meeting_number = event.number;
  }
  CallEvent& event = AddSessionEvent(transition, CallEventType::kParticipantJoined, session);
  event.is_resumed = is_resumed;
  if (const ParticipantAccess access = transition.record.settings.GetAccess(session.ToParticipant());
      access != ParticipantAccess())
    event.access = access;
  session.event_number = event.number;
  session.event_time = event.time;
  session.timeout.reset();
  head.presence_time = transition.now;
  transition.changes.sessions[session.id] = session;
}

void ReportDeparture(Transition& transition, const SessionRecord& session, DepartureReason reason,
                     WallTime time) {
  // A leave can be reported after later joins and leaves, and then keeps its time.
  WallTime& presence_time = transition.head.presence_time;
  presence_time = std::max(time, std::min(presence_time, transition.now));
  CallEvent& event = AddSessionEvent(transition, CallEventType::kParticipantLeft, session);
  event.number = session.event_number;
  event.time = std::max(time, std::min(session.event_time.value_or(presence_time), presence_time));
  event.departure_reason = reason;
}

// Each earlier resume token of a moved session still leads here, through the moves of the other calls.
void AddTombstone(Transition& transition, const SessionRecord& session, const LeaveCall& leave) {
  // Outside the range of the participants' IDs, so that no report or repeated command names the record.
  constexpr uint64_t kTombstoneBit = uint64_t{1} << 48;
  // An edge repeats a join that it has given up as unadmitted.
  const uint64_t move_number =
      std::max(session.closed_move_number, leave.is_unadmitted ? 0 : session.move_number);
  if (move_number == 0 || session.dialog || leave.time + kResumeTokenLifetime <= transition.now) return;
  const ParticipantId id{ToInteger(session.id) | kTombstoneBit};
  transition.changes.sessions[id] = {
      .id = id,
      .number = session.number,
      .identity = session.identity,
      .timeout = SessionTimeout{transition.TakeSequence(), std::min(leave.time, transition.now)},
      .credentials = {transition.head.credentials.expiry_time},
      .is_moved = true,
      .closed_move_number = move_number,
      .origin_time = session.origin_time};
  transition.head.expiry_time = std::max(transition.head.expiry_time, transition.now + kResumeTokenLifetime);
}

void AddJoinCredentials(Transition& transition, const JoinCredentials& credentials) {
  JoinCredentials& all = transition.head.credentials;
  // A head can outlast many PINs, and a removal with a full list refuses every PIN. Removals index the list.
  if (all.pin_expiry_time <= transition.now && transition.record.settings.removals.empty())
    all.pin_hashes.clear();
  all.AddCredentials(credentials);
}

void EndMeeting(Transition& transition, std::optional<DepartureReason> reason) {
  if (transition.head.meeting_number == 0) return;
  CallEvent& event = transition.AddEvent(CallEventType::kCallEnded);
  event.number = std::exchange(transition.head.meeting_number, 0);
  event.departure_reason = reason;
  if (!reason) event.time = std::min(transition.now, transition.head.presence_time + kEmptyMeetingTimeout);
}

}  // namespace

CallEvent& AddSessionEvent(Transition& transition, CallEventType type, const SessionRecord& session) {
  CallEvent& event = transition.AddEvent(type);
  event.participant_id = session.id;
  event.identity = session.identity;
  event.name = session.name;
  return event;
}

void CloseSession(Transition& transition, const SessionRecord& session, DepartureReason reason,
                  WallTime time) {
  if (!session.timeout) ReportDeparture(transition, session, reason, time);
  if (reason == DepartureReason::kRemoved) EvictFromMeeting(transition, session);
  transition.changes.sessions[session.id] = std::nullopt;
  auto& closed_sessions = transition.head.closed_sessions;
  std::erase_if(closed_sessions,
                [&](const auto& entry) { return entry.second + kClosedSessionRetention < transition.now; });
  if (closed_sessions.size() == kMaxClosedSessionCount) closed_sessions.erase(closed_sessions.begin());
  closed_sessions.emplace_back(session.id, transition.now);
}

// The record of a room has the only committed copy of its dialog, until its node has joined the destination
// and then leaves here.
void CloseMovedSession(Transition& transition, const SessionRecord& session, const CallId& destination) {
  CloseSession(transition, session, DepartureReason::kMoved, transition.now);
  if (!session.timeout) transition.changes.events.back().destination = destination;
  EvictFromMeeting(transition, session);
  if (!session.dialog) return;
  SessionRecord retained = session;
  retained.timeout = {transition.TakeSequence(), transition.now};
  retained.is_moved = true;
  transition.changes.sessions[session.id] = std::move(retained);
}

Status Apply(Transition& transition, const JoinCall& command) {
  const Participant& participant = command.participant;
  CommandResult& result = transition.changes.result;
  RONDE_CHECK(transition.head.end_sequence == 0);
  if (const SessionRecord* session = transition.record.FindSession(participant.id)) {
    if (session->identity != participant.identity)
      return Error{ErrorCode::kUnavailable,
                   fmt::format("participant_id={} is in use", ToInteger(participant.id))};
    result.session_number = session->number;
    return kOk;
  }
  const Result<bool> is_waiting = DecideEntry(transition, command);
  if (!is_waiting) return is_waiting.GetError();
  // This call owns the removal of an identity that it forwards, which must outlast the token.
  if (result.forwarding) AddJoinCredentials(transition, command.credentials);
  if (result.eviction) return result.forwarding ? MarkDialAsAnswered(transition, participant.id) : kOk;
  const auto is_own_session = [&](const auto& entry) { return entry.first == participant.id; };
  if (std::ranges::any_of(transition.head.closed_sessions, is_own_session))
    return Error{ErrorCode::kConflict, "the session of this join was closed before the join was answered"};
  if (const Status status = MarkDialAsAnswered(transition, participant.id); !status) return status;
  AddJoinCredentials(transition, command.credentials);

  uint64_t move_number = participant.move_number;
  uint64_t closed_move_number = 0;
  WallTime origin_time = participant.GetOriginTime();
  if (const SessionRecord* predecessor = transition.record.FindSession(participant.identity)) {
    if (participant.IsFollower()) move_number = std::max(move_number, predecessor->move_number);
    if (transition.verdict.is_prompt_rejoin)
      origin_time = std::min(origin_time, predecessor->origin_time.value_or(origin_time));
    closed_move_number =
        std::max(predecessor->closed_move_number, participant.IsFollower() ? 0 : predecessor->move_number);
    const std::optional<JoinSequence>& earlier = predecessor->join_sequence;
    if (earlier && participant.join_sequence && earlier->client_id == participant.join_sequence->client_id) {
      if (earlier->number > participant.join_sequence->number)
        return Error{ErrorCode::kConflict, "a later join of this client has replaced this one"};
      if (command.dialog && predecessor->dialog && !predecessor->is_moved)
        return Error{ErrorCode::kConflict, "another node has followed the move of this room"};
      // The answer to the client's previous attempt was lost, so it has no token with which to resume.
      if (!predecessor->timeout && transition.head.recording && transition.head.recording->entry_count == 1 &&
          transition.record.IsRecorded(*predecessor))
        transition.verdict.absence.reset();
    } else if (participant.join_sequence && participant.join_sequence->IsFollower() &&
               !predecessor->is_moved && predecessor->move_number >= participant.move_number) {
      return Error{ErrorCode::kConflict, "the identity has joined again since this connection was moved"};
    }
    CloseSession(transition, *predecessor, DepartureReason::kReplaced, transition.now);
  }
  RecordReturn(transition, participant);
  JoinCredentials credentials = command.credentials;
  // After a resume, its edge does not know when its join token expires.
  if (participant.move_number != 0) credentials.expiry_time = transition.head.credentials.expiry_time;
  result.session_number = transition.TakeSequence();
  const SessionRecord session{
      .id = participant.id,
      .number = result.session_number,
      .identity = participant.identity,
      .name = participant.name,
      .join_sequence = participant.join_sequence,
      .entry_sequence = result.session_number,
      .credentials = credentials,
      .dialog = command.dialog,
      .may_be_redial = command.dialog && AddRoomToMeeting(transition, participant.identity),
      .permissions = participant.permissions,
      .has_joined_waiting = *is_waiting,
      .move_number = move_number,
      .closed_move_number = closed_move_number,
      .waiting_sequence = *is_waiting ? result.session_number : 0,
      .origin_time = move_number != 0 ? std::optional(origin_time) : std::nullopt};
  OpenSession(transition, session, /*is_resumed=*/false);
  return *is_waiting ? kOk : EnterMeeting(transition, session, command.has_media);
}

Status Apply(Transition& transition, const ResumeSession& command) {
  const SessionRecord* stored = transition.record.FindSession(command.participant_id);
  if (stored == nullptr || !stored->timeout || stored->is_moved) return kOk;
  SessionRecord session = *stored;
  const bool is_admitted = transition.record.IsAdmitted(session);
  const bool is_recorded = transition.record.IsRecorded(session);
  if (!is_recorded) {
    session.entry_sequence = transition.TakeSequence();
    session.waiting_sequence = is_admitted ? 0 : session.entry_sequence;
  }
  OpenSession(transition, session, /*is_resumed=*/true);
  if (!is_recorded) return is_admitted ? EnterMeeting(transition, session, /*has_media=*/false) : kOk;
  std::ignore = Apply(transition, ContinueRecording());
  return AddStreamedEntry(transition);
}

Status Apply(Transition& transition, const LeaveCall& command) {
  const SessionRecord* session = transition.record.FindSession(command.participant_id);
  if (session == nullptr) return kOk;
  CloseSession(transition, *session, DepartureReason::kLeft, command.time);
  if (session->is_moved) return kOk;
  AddTombstone(transition, *session, command);
  RecordLeaver(transition, *session);
  LeaveMeeting(transition, *session, command.time, command.uncertainty);
  if (command.is_unadmitted) RemoveRecordedEntry(transition, *session);
  return kOk;
}

Status Apply(Transition& transition, const TimeOutSession& command) {
  const SessionRecord* stored = transition.record.FindSession(command.participant_id);
  if (stored == nullptr || stored->timeout) return kOk;
  ReportDeparture(transition, *stored, DepartureReason::kTimeout,
                  std::min(transition.now, command.loss_time + kParticipantTimeout));
  RecordLeaver(transition, *stored);
  SessionRecord session = *stored;
  session.timeout = {transition.TakeSequence(), command.loss_time,
                     transition.record.settings.GetAccess(session.ToParticipant()).is_waiting};
  transition.changes.sessions[session.id] = session;
  transition.head.expiry_time =
      std::max(transition.head.expiry_time, command.loss_time + kResumeTokenLifetime);
  return kOk;
}

Status Apply(Transition& transition, const CloseMeeting& /*command*/) {
  if (transition.record.GetOpenSessionCount() == 0) EndMeeting(transition, std::nullopt);
  return kOk;
}

Status Apply(Transition& transition, const CloseEndedSession& /*command*/) {
  if (transition.head.end_sequence == 0) return kOk;
  const std::map<ParticipantId, SessionRecord>& sessions = transition.record.GetSessions();
  if (!sessions.empty())
    CloseSession(transition, sessions.begin()->second, DepartureReason::kCallEnded, transition.now);
  if (sessions.size() > 1) return kOk;
  StopLiveStreams(transition, LiveStreamReason::kCallEnded);
  EndMeeting(transition, DepartureReason::kCallEnded);
  transition.head.end_sequence = 0;
  return kOk;
}

}  // namespace ronde
