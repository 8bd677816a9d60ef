#pragma once

// The only ways in which a call's committed state changes. Each is idempotent, so it can be repeated after an
// unknown outcome. A timeout is a command too: the controller measures it, and the state only records it.

#include <variant>

#include "base/auth/tenant_settings.h"
#include "base/clock_offset.h"
#include "call/protocol/breakout_update.h"
#include "call/state/call_record.h"

namespace ronde {

// Has no effect. Its result shows that the commands before it are committed.
struct Barrier {};

// Precedes the commands of another controller. After a restore of the metadata store, it ends the meeting.
struct ClaimCall {
  NodeIdentity controller;
  bool has_predecessor_failed = false;
  // Exceeds every number that the call has used, also before its head was deleted or restored.
  uint64_t min_sequence = 0;
  bool is_metered = false;
  // When the predecessor last saw a resume of the lost meeting that it had not committed.
  std::optional<WallTime> resume_time;
};

// Makes the copy of a lost cell's call the state of this cell. A ClaimCall follows.
struct InheritCall {
  // Stands for the lost controller, in the cluster generation in which this cell received the copy.
  NodeIdentity controller;
  uint32_t lost_generation = 0;  // The cluster generation of the lost cell.
  WallTime loss_time;
  RecordingId recording_id;  // Of the continuation, if the call has a recording.
  uint64_t min_sequence = 0;
  // The lost cell counts the call's usage until this time, and this cell from then on.
  WallTime takeover_time;
  uint16_t lost_cell_id = 0;
  ClockOffset clock_offset;  // The times of the copy are those of the lost cell.
};

struct JoinCall {
  Participant participant;
  // It has an enabled source.
  bool has_media = false;
  JoinCredentials credentials;
  std::optional<StoredDialog> dialog;
  // Those of its enabled sources. It is refused if neither its token nor a host has granted one of them.
  Permissions required_permissions;
};

// A session that had timed out is connected again.
struct ResumeSession {
  ParticipantId participant_id{};
};

// Also deletes a session that has timed out.
struct LeaveCall {
  ParticipantId participant_id{};
  WallTime time;
  // Its client was refused, because its edge did not learn of the commit in time.
  bool is_unadmitted = false;
  // The leave may have been this much earlier than `time`.
  TimeDelta uncertainty{};
};

struct TimeOutSession {
  ParticipantId participant_id{};
  WallTime loss_time;
};

// The call has had no open session for `kEmptyMeetingTimeout`.
struct CloseMeeting {};

// Closes one session of an ended call, so that an end of any size takes transactions of a bounded size.
struct CloseEndedSession {};

enum class SettingsAction : uint8_t {
  kCreate,
  kEnd,
  kRemove,
  kReadmit,
  kMute,
  kSetLayout,
  kUpdateCall,
  kUpdateParticipant,
  kAdmitAll,
  kMove,
  kUpdateBreakout,
  kConfirmMoves
};

// Sets the fields that are present.
struct EntryPolicyChange {
  std::optional<bool> has_waiting_room;
  std::optional<bool> is_locked;
  std::optional<uint32_t> max_participant_count;

  RONDE_SERIALIZE(has_waiting_room, is_locked, max_participant_count)
};

// Bounds the sessions that one command closes.
inline constexpr size_t kMaxMovesPerCommand = 24;

struct ChangeSettings {
  SettingsAction action = SettingsAction::kCreate;
  std::string identity;
  TimeDelta ttl{};
  SourceKind kind = SourceKind::kMicrophone;
  bool is_muted = true;
  std::optional<CompositeLayout> layout;
  // Set by the controller: the sessions that `was_connected` counts have lost their connections.
  bool is_disconnected = false;
  // If it is set, the change is refused unless this session is a moderator's.
  std::optional<ParticipantId> moderator_id;
  EntryPolicyChange entry_policy;              // For kCreate and kUpdateCall.
  AccessOverride access;                       // For kUpdateParticipant.
  std::map<std::string, CallId> destinations;  // For kMove, by identity. An empty one ends the forwarding.
  // Of kSetLayout. Without a value, the pins stay.
  std::optional<std::vector<std::string>> pinned_identities;
  bool keeps_layout = false;
  // For kMove: the sequence number of each destination, read after the request arrived.
  std::map<CallId, uint64_t> destination_sequences;
  // For kMove, by identity: the `Move::number` with which the destination forwards it to this call.
  std::map<std::string, uint64_t> return_numbers;
  std::vector<BreakoutUpdate> breakout_updates;  // For kUpdateBreakout and kConfirmMoves.
  // A breakout has committed this change, and repeats it in its main call. A moderator with this identity has
  // requested it, unless that is empty.
  bool is_relayed = false;
  std::string moderator_identity;
  CallId relay_source_id;        // That breakout.
  bool was_in_breakout = false;  // Its `CommandResult::was_connected`.
  CallId call_id;                // Set by the controller.
  // In a main call: it adds a BreakoutLink for `identity`, or for the moderator. kUpdateCall then does
  // nothing else.
  CallId linked_breakout_id;
  // For kMove in a breakout: the main call had confirmed `moderator_identity` as its moderator at this
  // `CommandResult::link_sequence`.
  uint64_t link_sequence = 0;
  bool has_breakout_pin = false;  // `identity` joins `linked_breakout_id` with a PIN of that breakout.
  // For kUpdateBreakout: the updates have the main call's earlier restrictions of an identity that is
  // joining.
  bool precedes_join = false;

  // Whether it can end the call's meeting.
  bool IsEnd() const {
    return action == SettingsAction::kEnd ||
           (action == SettingsAction::kUpdateBreakout &&
            std::ranges::any_of(breakout_updates,
                                [](const BreakoutUpdate& update) { return update.end_sequence != 0; }));
  }
  bool Affects(const std::string& other_identity) const {
    return action == SettingsAction::kEnd || identity == other_identity ||
           destinations.contains(other_identity);
  }
  RONDE_SERIALIZE(action, identity, ttl, kind, is_muted, layout, moderator_id, entry_policy, access,
                  destinations, pinned_identities, keeps_layout, destination_sequences, return_numbers,
                  breakout_updates, is_relayed, moderator_identity, relay_source_id, was_in_breakout,
                  linked_breakout_id, link_sequence, has_breakout_pin, precedes_join)
};

// Clears the settings if they have expired.
struct ExpireSettings {};

struct BeginRecording {
  RecordingId recording_id;  // Unused if the active recording continues.
  WallTime request_time;
  // Absent for the server API. Its session must exist.
  std::optional<ParticipantId> requester;
  bool has_participants = false;
  bool has_media = false;
  // Of the active recording, if its meeting is over.
  std::optional<Absence> absence;
  SpeechEdges speech_edges;  // Unused if the active recording continues.
};

struct EndRecording {
  // Absent for whichever is active.
  std::optional<RecordingId> recording_id;
  StopReason reason = StopReason::kRequested;
  // Of the request, or at which the call became empty.
  WallTime time;
};

struct MarkAbsence {
  Absence absence;
};

// No lost participant has resumed so far.
struct ConfirmAbsence {};

// A participant of the recorded meeting is connected, or anybody if the recording waits for a meeting.
struct ContinueRecording {};

// Nobody is connected, but the meeting has gone on until `leave.time`: in a breakout, or in repeated joins
// that were refused.
struct ProlongMeeting {
  enum class Target : uint8_t { kRecording, kLiveStreams };

  Target target = Target::kRecording;
  RecordedLeave leave;
};

// What only the controller knows of the active recording.
struct ReportMediaStart {
  WallTime time;
};
struct ReportSaveFault {
  std::optional<SaveFault> fault;
};
// The composite was refused, or may have been, during this interval.
struct ReportMissingEncoder {
  WallTime start_time;
  WallTime end_time;
};

// Changes `RecordingIntent::speech_edges`.
struct UpdateSpeechEdges {
  RecordingId recording_id;
  SpeechEdges listed_edges;  // The time of one that is listed already can only advance.
  std::vector<NodeIdentity> confirmed_edges;
  std::vector<LostSpeech> failed_edges;      // Each is replaced by a marker.
  std::optional<CompositeWriter> composite;  // Set before a stop.

  bool HasRemovals() const { return !confirmed_edges.empty() || !failed_edges.empty(); }
};

struct ReportUpload {
  RecordingId recording_id;
  UploadedCopy copy;

  RONDE_SERIALIZE(recording_id, copy)
};

// Deletes a final dial.
struct ExpireDial {
  ParticipantId id{};
};

// The renditions of a metered call. See `SlotDemand`.
struct ReportSlots {
  uint32_t running_count = 0;
  uint32_t admitted_count = 0;
  uint32_t demanded_count = 0;
  WallTime change_time;  // Of `running_count`.
};

// Stops the started live streams, whose meeting is over.
struct StopMeetingStreams {};

// Deletes a final live stream.
struct ExpireLiveStream {
  LiveStreamId id{};
};

// Whether a session that enters now continues the meeting. Only the controller knows who is connected.
struct MeetingVerdict {
  enum class Streams : uint8_t { kContinue, kEnd, kUnknown };

  // Of the recorded meeting, if the session does not continue it.
  std::optional<Absence> absence;
  Streams streams = Streams::kContinue;
  // The first of the identity's consecutive refused joins.
  std::optional<WallTime> first_attempt_time;
  // A join into a breakout follows the identity's previous session there within the timeout of a rejoin.
  bool is_prompt_rejoin = false;
};

struct CallCommand {
  std::variant<Barrier, ClaimCall, InheritCall, JoinCall, ResumeSession, LeaveCall, TimeOutSession,
               CloseMeeting, CloseEndedSession, ChangeSettings, ExpireSettings, BeginRecording, EndRecording,
               MarkAbsence, ConfirmAbsence, ContinueRecording, ProlongMeeting, ReportMediaStart,
               ReportSaveFault, ReportMissingEncoder, UpdateSpeechEdges, ReportUpload, UpdateDialog,
               ClaimDialog, BeginDial, ClaimDial, UpdateDial, ExpireDial, ReportSlots, BeginLiveStream,
               ClaimLiveStream, UpdateLiveStream, StopLiveStream, StopMeetingStreams, ExpireLiveStream>
      action;
  // If it is not zero, a repeat has no effect, and gets the first result.
  uint64_t id = 0;
  // Set by the store: the open sessions and the slots that the tenant's limits leave to this call.
  TenantLimits limits;
  // Of a command with an ID: when the cluster received it. Its repeats have the same.
  std::optional<WallTime> request_time;
  // Set by the controller for a join, a resume and a change of the settings.
  MeetingVerdict verdict;
};

}  // namespace ronde
