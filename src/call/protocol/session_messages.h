#pragma once

// What an edge asks a call's controller to commit. A response follows the commit.

#include "call/protocol/call_settings.h"
#include "call/protocol/connection_quality.h"
#include "call/protocol/dialog_messages.h"
#include "cluster/membership/message.h"

namespace ronde {

// The end of a connection.
struct Departure {
  enum class Type : uint8_t {
    kLeave,
    kUnadmitted,  // See `LeaveCall::is_unadmitted`.
    kLoss,        // It has not resumed here within the grace period, and still may.
  };

  ParticipantId participant_id{};
  uint32_t generation = 0;
  Type type = Type::kLeave;
  // From the end until the request was sent.
  TimeDelta age{};
  // It may have ended this much earlier, during a pause of its node.
  TimeDelta uncertainty{};
  std::optional<ConnectionQuality> quality;
  std::optional<std::string> refused_identity;  // Of kUnadmitted.

  RONDE_SERIALIZE(participant_id, generation, type, age, uncertainty, quality, refused_identity)
};

struct NewSession {
  Participant participant;
  bool has_media = false;  // It has an enabled source.
  JoinCredentials credentials;
  std::optional<StoredDialog> dialog;  // Of a room.
  Permissions required_permissions;    // See `JoinCall`.
  bool may_have_microphone = true;     // Also a disabled one. Only the edge reads it.
  // `Membership::GetCutoffTime` of the edge when it verified the credential. A home with a later cutoff
  // refuses the join. `SessionLink` fills it in for a join without a credential, such as a dial or a move.
  std::optional<WallTime> cutoff_time;

  RONDE_SERIALIZE(participant, has_media, credentials, dialog, required_permissions, cutoff_time)
};

struct JoinOutcome {
  uint64_t session_number = 0;  // Zero with `eviction`.
  std::optional<DepartureReason> eviction;
  bool may_be_redial = false;  // See `SessionRecord`.
  ParticipantAccess access;
  std::optional<Forwarding> forwarding;  // With the eviction kMoved.

  void ApplyTo(Participant& participant) const {
    participant.session_number = session_number;
    participant.has_joined_waiting = access.is_waiting;
  }
  RONDE_SERIALIZE(session_number, eviction, may_be_redial, access, forwarding)
};

struct JoinCallRequest {
  static constexpr MessageType kType{"call.join", PriorityChannel::kControl};
  using Response = JoinOutcome;

  CallId call_id;
  NewSession session;
  // The edge refuses its client after this time.
  TimeDelta timeout{};
  // The uncommitted ones of the same identity, which would otherwise count as replaced.
  std::vector<Departure> departures;
  // The transport repeats a message to a restarted node, by when its successor may have refused the join.
  NodeIdentity controller;
  // Set if the session may publish a microphone. It orders the join and `EdgeReport::send_time`.
  std::optional<Timestamp> microphone_time;
  // For a controller in another cell: the clock of `Participant::origin_time` when the request was sent.
  std::optional<WallTime> edge_time;

  RONDE_SERIALIZE(call_id, session, timeout, departures, controller, microphone_time, edge_time)
};

struct LeaveCallRequest {
  static constexpr MessageType kType{"call.leave", PriorityChannel::kControl};
  static constexpr TimeDelta kCommitTimeout = 1s;
  using Response = std::monostate;

  CallId call_id;
  std::vector<Departure> departures;

  RONDE_SERIALIZE(call_id, departures)
};

struct SessionStatus {
  bool has_ended = false;
  std::optional<DepartureReason> eviction;

  RONDE_SERIALIZE(has_ended, eviction)
};

// Answered from the controller's record as far as it has one, so only an end is certain.
struct CheckSessionRequest {
  static constexpr MessageType kType{"call.check_session", PriorityChannel::kControl};
  using Response = SessionStatus;

  CallId call_id;
  Participant participant;

  RONDE_SERIALIZE(call_id, participant)
};

// A participant with the grant starts or stops the call's recording.
struct SetRecordingRequest {
  static constexpr MessageType kType{"call.set_recording", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;
  bool is_enabled = false;
  WallTime time;  // When the edge received it.
  ParticipantId participant_id{};
  // Since `time`, when the edge sent it. Another cell uses this, because its clock can differ.
  TimeDelta age{};

  RONDE_SERIALIZE(call_id, is_enabled, time, participant_id, age)
};

}  // namespace ronde
