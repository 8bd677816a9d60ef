#pragma once

#include <utility>

#include "base/result.h"
#include "call/state/call_changes.h"
#include "call/state/call_commands.h"

namespace ronde {

// One application of a command: it reads `record`, and writes only `changes`. Private to `ApplyCommand`.
struct Transition {
  const CallRecord& record;
  const WallTime now;
  const TenantLimits limits;
  MeetingVerdict verdict;
  std::optional<CallSettings>* spare_settings = nullptr;  // See `ApplyCommand`.
  const WallTime request_time = now;
  CallChanges changes{record.head};
  CallHead& head = changes.head;

  uint64_t TakeSequence() { return ++head.sequence; }
  CallSettings CopySettings() const {
    if (spare_settings == nullptr || !*spare_settings) return record.settings;
    return *std::exchange(*spare_settings, std::nullopt);
  }
  bool ExceedsTenantLimit(const Participant& participant) const {
    return limits.max_participant_count && record.GetOpenSessionCount() >= *limits.max_participant_count &&
           record.IsNewcomer(participant);
  }
  // The result is valid until the next event. It has a new number.
  CallEvent& AddEvent(CallEventType type) {
    return changes.events.emplace_back(CallEvent{type, TakeSequence(), now});
  }
  // The result is valid until the next edit.
  RecordingEdit& EditRecording(RecordingEdit::Type type, WallTime time) {
    return changes.recording_edits.emplace_back(RecordingEdit{type, head.recording->id, time});
  }
};

// session_commands.cc
Status Apply(Transition& transition, const JoinCall& command);
Status Apply(Transition& transition, const ResumeSession& command);
Status Apply(Transition& transition, const LeaveCall& command);
Status Apply(Transition& transition, const TimeOutSession& command);
Status Apply(Transition& transition, const CloseMeeting& command);
Status Apply(Transition& transition, const CloseEndedSession& command);
void CloseSession(Transition& transition, const SessionRecord& session, DepartureReason reason,
                  WallTime time);
// Closes the session, or keeps a room's as timed out. See `MoveParticipants`.
void CloseMovedSession(Transition& transition, const SessionRecord& session, const CallId& destination);
CallEvent& AddSessionEvent(Transition& transition, CallEventType type, const SessionRecord& session);

// meeting_commands.cc
Status Apply(Transition& transition, const ProlongMeeting& command);
// Stops the live streams if their meeting is over, and fails while that is unknown.
Status AddStreamedEntry(Transition& transition);
// For a session that does not wait. It includes the above.
Status EnterMeeting(Transition& transition, const SessionRecord& session, bool has_media);
// These two do nothing for a session that waits. The second is for one that a host takes out of the meeting.
void LeaveMeeting(Transition& transition, const SessionRecord& session, WallTime time, TimeDelta uncertainty);
void EvictFromMeeting(Transition& transition, const SessionRecord& session);
// Call before `settings` are stored. They may admit all, and admit `identity` or send it back.
Status ApplyWaitingChanges(Transition& transition, const std::string& identity, const CallSettings& settings);

// dialog_commands.cc
Status Apply(Transition& transition, const UpdateDialog& command);
Status Apply(Transition& transition, const ClaimDialog& command);
// Call before the session opens. Returns true if the room may have been in the meeting before.
bool AddRoomToMeeting(Transition& transition, const std::string& identity);

// dial_commands.cc
Status Apply(Transition& transition, const BeginDial& command);
Status Apply(Transition& transition, const ClaimDial& command);
Status Apply(Transition& transition, const UpdateDial& command);
Status Apply(Transition& transition, const ExpireDial& command);
// Call for each new session. Fails if it belongs to a dial that has ended.
Status MarkDialAsAnswered(Transition& transition, ParticipantId participant_id);

// live_stream_commands.cc
Status Apply(Transition& transition, const BeginLiveStream& command);
Status Apply(Transition& transition, const ClaimLiveStream& command);
Status Apply(Transition& transition, const UpdateLiveStream& command);
Status Apply(Transition& transition, const StopLiveStream& command);
Status Apply(Transition& transition, const ExpireLiveStream& command);
Status Apply(Transition& transition, const StopMeetingStreams& command);
void StopLiveStreams(Transition& transition, LiveStreamReason reason);

// settings_commands.cc
// Whether a removed room has used one of the PINs of `credentials`.
bool IsPinRemoved(const CallRecord& record, const JoinCredentials& credentials);
Status Apply(Transition& transition, const ChangeSettings& command);
Status Apply(Transition& transition, const ExpireSettings& command);

void EndCall(Transition& transition, CallSettings& settings);
// With `may_have_own_pin`, a PIN caller who has hung up can have used any PIN of this call.
void RemoveIdentity(Transition& transition, const std::string& identity, bool may_have_own_pin,
                    CallSettings& settings);
void StoreSettings(Transition& transition, CallSettings settings);

// breakout_commands.cc. These change `settings`, a copy of the record's.
// Returns the part of a relayed `command` that the main call owns, or nothing.
Result<std::optional<ChangeSettings>> FilterRelayedChange(const CallRecord& record, ChangeSettings command);
// Makes later changes of the identity of `move` reach `breakout_id` too.
void RecordBreakout(const Transition& transition, const CallId& breakout_id, Move& move,
                    CallSettings& settings);
// Call after each change.
void MarkPendingMoves(Transition& transition, const ChangeSettings& command, CallSettings& settings);
void UpdateBreakout(Transition& transition, const ChangeSettings& command, CallSettings& settings);
void ConfirmMoves(Transition& transition, const ChangeSettings& command, CallSettings& settings);

// link_commands.cc
// For a kUpdateCall with a `linked_breakout_id`, whose moderator has been checked.
Status ApplyLink(Transition& transition, const ChangeSettings& command);
Status AddLink(Transition& transition, const std::string& identity, const ChangeSettings& command,
               CallSettings& settings);
// Whether the main call with `settings` knows that `identity` has joined with a PIN of a breakout.
bool HasBreakoutPin(const CallSettings& settings, const std::string& identity);
void ApplyLinkUpdate(Transition& transition, const BreakoutUpdate& update, CallSettings& settings);
// For a kUpdateBreakout with `precedes_join`.
Status InheritRestrictions(Transition& transition, const ChangeSettings& command);
// For a kMove with a `link_sequence`.
Status CheckLinkedModerator(const CallSettings& settings, const ChangeSettings& command);

// entry_rules.cc
// Sets the result's eviction if the join is refused or forwarded. Otherwise returns whether it waits.
Result<bool> DecideEntry(Transition& transition, const JoinCall& command);
// Returns the sequence number of the last end or readmission, which no earlier session of `identity` passes.
uint64_t GetMinSessionNumber(const CallSettings& settings, const std::string& identity);
// Call for a join that is accepted. It ends the identity's move, and its previous visit of a breakout.
void RecordReturn(Transition& transition, const Participant& participant);
void RecordLeaver(Transition& transition, const SessionRecord& session);

// host_commands.cc. These change `settings`, a copy of the record's.
Status CheckModerator(const CallRecord& record, ParticipantId moderator_id);
void UpdateEntryPolicy(Transition& transition, const EntryPolicyChange& change, CallSettings& settings);
void AdmitAll(Transition& transition, CallSettings& settings);
void UpdateParticipant(Transition& transition, const std::string& identity, const AccessOverride& change,
                       CallSettings& settings);
Status MoveParticipants(Transition& transition, const ChangeSettings& command, CallSettings& settings);
// Reports the difference between the record's access of the identity's session and that of `settings`.
void AddAccessEvent(Transition& transition, const std::string& identity, const CallSettings& settings);
// Replaces the identity's move, and closes its session. See `Move::number`.
void StoreMove(Transition& transition, const std::string& identity, const CallId& destination,
               uint64_t number, CallSettings& settings);
void EndHostControls(CallSettings& settings);
// Drops expired moves. Fails if the overrides and the moves have grown, and exceed `kMaxHostControlSize`.
Status LimitHostControls(const Transition& transition, CallSettings& settings);

// usage_commands.cc
Status Apply(Transition& transition, const ReportSlots& command);
// Call after each command.
void UpdateMeter(Transition& transition);
// Replaces the meter of a lost cell, which that cell closes at `start_time`.
void RestartMeter(Transition& transition, WallTime start_time);
// After a restore or a long outage: it is unknown for how long the meeting has continued.
void SkipUnknownUsage(Transition& transition);

// speech_edge_commands.cc
Status Apply(Transition& transition, const UpdateSpeechEdges& command);
// The call must have a recording.
void MarkLostSpeech(Transition& transition, const LostSpeech& speech);

// takeover_commands.cc
Status Apply(Transition& transition, const InheritCall& command);

// recording_commands.cc
Status Apply(Transition& transition, const BeginRecording& command);
Status Apply(Transition& transition, const EndRecording& command);
Status Apply(Transition& transition, const MarkAbsence& command);
Status Apply(Transition& transition, const ConfirmAbsence& command);
Status Apply(Transition& transition, const ContinueRecording& command);
Status Apply(Transition& transition, const ReportMediaStart& command);
Status Apply(Transition& transition, const ReportSaveFault& command);
Status Apply(Transition& transition, const ReportMissingEncoder& command);
Status Apply(Transition& transition, const ReportUpload& command);
// These do nothing without an active recording.
void AddRecordedEntry(Transition& transition, const SessionRecord& session, bool has_media);
// Undoes `AddRecordedEntry` for a session whose client never was in the call.
void RemoveRecordedEntry(Transition& transition, const SessionRecord& session);
// For a new controller. Marks a gap if a lost participant may have resumed without a commit.
void MarkUnconfirmedAbsence(Transition& transition, std::optional<WallTime> resume_time);
// For the end of the call. It spares a recording whose start has overtaken that request.
void EndCallRecording(Transition& transition);
void StopActiveRecording(Transition& transition, StopReason reason, WallTime time);

}  // namespace ronde
