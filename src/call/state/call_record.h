#pragma once

// The committed state of one call. See docs/develop/call-state.md.

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "call/protocol/dial_messages.h"
#include "call/protocol/dialog_messages.h"
#include "call/protocol/live_stream_messages.h"
#include "call/protocol/settings_patch.h"
#include "call/state/usage_meter.h"
#include "recording/model/ledger.h"

namespace ronde {

// A participant whom no edge has reported for this long has left. It outlasts every failover.
inline constexpr TimeDelta kParticipantTimeout = 20s;
// A meeting ends this long after its last participant has left, so that reloading a page does not end it.
inline constexpr TimeDelta kEmptyMeetingTimeout = 5s;
// Someone who joins this soon after the last leave continues the recording. After a lost connection,
// that holds for the same identity, and `kResumeGracePeriod` for any other.
inline constexpr TimeDelta kRejoinTimeout = 10s;
// A recording waits this long for a lost participant. The SDK tries to resume for 120 s.
inline constexpr TimeDelta kResumeTimeout = 125s;
// While it waits, its controller commits this often that nobody has resumed.
inline constexpr TimeDelta kAbsenceConfirmationInterval = 1s;
// A recording whose call nobody joins is stopped this long after the last start request.
inline constexpr TimeDelta kPendingStartTimeout = 24h;
// A head stays this long after its last change. It outlasts every delayed request and transaction, which
// could otherwise take the absent key for one that never existed.
inline constexpr TimeDelta kHeadRetention = 60s;
// A final dial, and so its idempotency key, is kept at least this long.
inline constexpr TimeDelta kDialRetention = 24h;
// Likewise for a live stream.
inline constexpr TimeDelta kLiveStreamRetention = 24h;

struct SessionTimeout {
  uint64_t sequence = 0;
  WallTime loss_time;
  bool was_waiting = false;

  bool operator==(const SessionTimeout&) const = default;
  RONDE_SERIALIZE(sequence, loss_time, was_waiting)
};

// One participant from its join until its leave, replacement or eviction. A session without a record has
// ended.
struct SessionRecord {
  ParticipantId id{};
  uint64_t number = 0;  // See `Participant::session_number`.
  std::string identity;
  std::string name;
  std::optional<JoinSequence> join_sequence;
  // Of its latest `participant.joined`.
  uint64_t event_number = 0;
  // When it entered the current meeting: `number`, unless it was admitted by name, or has resumed from an
  // earlier one.
  uint64_t entry_sequence = 0;
  // Set while it is reported as having left by timeout. It can resume until its token expires.
  std::optional<SessionTimeout> timeout;
  JoinCredentials credentials;
  std::optional<StoredDialog> dialog;  // Of a room.
  // A room that may have been in this meeting before.
  bool may_be_redial = false;
  // See `Participant` for these three.
  Permissions permissions = kDefaultPermissions;
  bool has_joined_waiting = false;
  uint64_t move_number = 0;
  // A room that has left for another call, where its dialog may not be committed yet, or a tombstone. It has
  // a `timeout`.
  bool is_moved = false;
  // The identity has left or joined again since the moves up to this `move_number` brought it here.
  uint64_t closed_move_number = 0;
  // When it began to wait, or zero. "Admit all" rewrites no session, so this stays after that admission.
  uint64_t waiting_sequence = 0;
  // Of a moved session or its tombstone: since when its identity has been present, through moves and reloads.
  std::optional<WallTime> origin_time;
  // Of its latest `participant.joined`. Absent up to release 0.3.0.
  std::optional<WallTime> event_time;
  Bytes unknown_fields;

  // It only keeps `closed_move_number`, until the resume tokens from before those moves have expired.
  bool IsTombstone() const { return is_moved && !dialog; }
  // Has the fields that CallSettings reads.
  Participant ToParticipant() const {
    return {.id = id,
            .identity = identity,
            .session_number = number,
            .permissions = permissions,
            .has_joined_waiting = has_joined_waiting};
  }
  bool operator==(const SessionRecord&) const = default;
  RONDE_SERIALIZE(id, number, identity, name, join_sequence, event_number, entry_sequence, timeout,
                  credentials, dialog, may_be_redial, permissions, has_joined_waiting, move_number, is_moved,
                  closed_move_number, waiting_sequence, origin_time, event_time)
};

// No participant of a recorded meeting is connected.
struct Absence {
  WallTime empty_time;
  // A later join does not continue the meeting.
  WallTime max_join_time;
  WallTime stop_deadline;
  StopReason reason = StopReason::kParticipantsLeft;

  bool operator==(const Absence&) const = default;
  RONDE_SERIALIZE(empty_time, max_join_time, stop_deadline, reason)
};

// The first session that did not continue a recorded meeting. It and later ones are not recorded, unless an
// earlier participant resumes.
struct Exclusion {
  uint64_t sequence = 0;
  WallTime join_time;
  // It or a later one has replaced a session of that meeting. `join_time` is then of that join.
  bool is_rejoin = false;
  // That join was another call of a room.
  bool is_redial = false;
  // That of the settings before this entry. A session that began to wait later had not entered the meeting.
  uint64_t admission_sequence = 0;

  bool operator==(const Exclusion&) const = default;
  RONDE_SERIALIZE(sequence, join_time, is_rejoin, is_redial, admission_sequence)
};

struct RecordedLeave {
  WallTime time;
  // Another identity continues the meeting until `kRejoinTimeout` after this time, at which the call
  // certainly had a participant. It precedes `time` only after a pause of the participant's node.
  WallTime certain_time;
  std::string identity;

  bool operator==(const RecordedLeave&) const = default;
  RONDE_SERIALIZE(time, certain_time, identity)
};

// The call's active recording.
struct RecordingIntent {
  RecordingId id;
  WallTime request_time;  // Of the last start request.
  // Of the start, or of the last change of `absence`.
  uint64_t sequence = 0;
  // When it was bound to a meeting. Zero while it waits for one.
  uint64_t binding_sequence = 0;
  // The sessions that have entered that meeting, except those whose client was refused. At zero, there was no
  // meeting.
  uint64_t entry_count = 0;
  // The record has its `video_start_time`.
  bool has_media = false;
  // The meeting's last leave or eviction.
  std::optional<RecordedLeave> last_leave;
  std::optional<Absence> absence;
  std::optional<Exclusion> exclusion;
  std::optional<SaveFault> fault;
  // The end of the last interval without an encoder that the record has.
  std::optional<WallTime> refusal_time;
  // The last time at which a controller has committed that `absence` lasts.
  WallTime confirmation_time;
  // Until this time, the meeting may have continued under a controller that could commit nothing.
  std::optional<WallTime> unconfirmed_end_time;
  // The recordings in lost cells that this one continues, the oldest first. A stop may name any of them.
  std::vector<RecordingId> earlier_ids;
  // See `SpeechCoverage`.
  SpeechEdges speech_edges;
  // The command before a stop sets it, for `RecordingRecord::pending_writer`.
  std::optional<CompositeWriter> composite;

  // Its lost participants can resume without a commit.
  bool AwaitsResume() const { return absence && absence->reason == StopReason::kParticipantsLost; }
  bool HasId(const RecordingId& recording_id) const {
    return id == recording_id || std::ranges::count(earlier_ids, recording_id) > 0;
  }
  bool IsBound() const { return binding_sequence != 0; }
  // Whether `session` is a participant of the recorded meeting, provided that it does not wait.
  bool Includes(const SessionRecord& session) const {
    return IsBound() && !session.is_moved &&
           (!exclusion || (session.entry_sequence < exclusion->sequence &&
                           session.waiting_sequence <= exclusion->admission_sequence)) &&
           (!session.timeout ||
            (session.timeout->sequence > binding_sequence && !session.timeout->was_waiting));
  }
  bool operator==(const RecordingIntent&) const = default;
  RONDE_SERIALIZE(id, request_time, sequence, binding_sequence, entry_count, has_media, last_leave, absence,
                  exclusion, fault, refusal_time, confirmation_time, unconfirmed_end_time, earlier_ids,
                  speech_edges, composite)
};

struct CommandResult {
  // Of a join: its session, or why the settings refuse it.
  uint64_t session_number = 0;
  std::optional<DepartureReason> eviction;
  // Of a change of the settings: whether its identity had an open session, or without one, anybody.
  bool was_connected = false;
  // The recording that the command has started, found active or stopped.
  std::optional<RecordingId> recording_id;
  // The dial that the command has begun, found or named.
  std::optional<ParticipantId> dial_id;
  std::optional<Forwarding> forwarding;  // Of a join with the eviction kMoved.
  // The live stream that the command has begun, found or named.
  std::optional<LiveStreamId> live_stream_id;
  std::string moderator_identity;  // Of a moderator's change of a breakout, or link.
  uint64_t link_sequence = 0;      // Of a link: the main call's sequence number.

  bool operator==(const CommandResult&) const = default;
  RONDE_SERIALIZE(session_number, eviction, was_connected, recording_id, dial_id, forwarding, live_stream_id,
                  moderator_identity, link_sequence)
};

struct RecentResult {
  uint64_t command_id = 0;
  CommandResult result;
  WallTime time;
  std::optional<WallTime> request_time;  // See `CallCommand`.

  bool operator==(const RecentResult&) const = default;
  RONDE_SERIALIZE(command_id, result, time, request_time)
};

// Describes the results that have left a head before they expired. See `RecentResults`.
struct DroppedResults {
  WallTime max_request_time;
  WallTime time;  // When the last one left.

  bool operator==(const DroppedResults&) const = default;
  RONDE_SERIALIZE(max_request_time, time)
};

// Each transaction of the call rewrites it, so its size depends on neither the sessions nor the settings.
struct CallHead {
  NodeIdentity controller;
  // Increases with each command and event. It orders everything in the call; wall times are only labels.
  uint64_t sequence = 0;
  Epoch settings_version{};
  // The number of `call.started`, until `call.ended`. Otherwise zero.
  uint64_t meeting_number = 0;
  // The sessions before this number are being closed, because the call was ended. Otherwise zero.
  uint64_t end_sequence = 0;
  // Of the latest join, resume, leave or timeout.
  WallTime presence_time;
  std::optional<RecordingIntent> recording;
  // Of the last request that stopped a recording or ended the call.
  std::optional<WallTime> stop_request_time;
  // Of the API's newest commands in the last `kResultRetention`, the oldest first.
  std::vector<RecentResult> recent_results;
  // The sessions that were closed in the last seconds, the oldest first. A repeat of their joins must not
  // open them again.
  std::vector<std::pair<ParticipantId, WallTime>> closed_sessions;
  // Unless the call is active, nothing of it is needed from this time on.
  WallTime expiry_time;
  // A Bloom filter of the rooms that have joined the meeting.
  uint64_t room_filter = 0;
  // Of all joins. They stand in for those of an identity that is removed after its session has ended.
  JoinCredentials credentials;
  uint32_t pending_dial_count = 0;
  // The hashed identities that have just left a call with a lock, a limit or a waiting room, the oldest
  // first. A page that is reloaded passes them.
  std::vector<std::pair<uint64_t, WallTime>> recent_leavers;
  // Added to the cluster generation in the epochs of its renditions, which so exceed those of its lost homes.
  uint32_t generation_offset = 0;
  // The call is a tenant's. It then has a meter while it has a meeting or holds slots.
  bool is_metered = false;
  std::optional<UsageMeter> meter;
  // The live streams that are not final. Absent instead of zero.
  std::optional<uint32_t> active_stream_count;
  // The event entries from this sequence on are not in the outbox yet. Zero if all are. See `RouteEvents`.
  uint64_t first_held_sequence = 0;
  std::optional<DroppedResults> dropped_results;
  // While the call writes much: all changes since the settings' key was written. It applies to each version
  // from its base on, since another cell's copy of that key can be newer.
  std::optional<SettingsPatch> settings_patch;
  // Its first sequence number, which tells it from the call's earlier heads. Absent in a head of release
  // 0.3.0.
  std::optional<uint64_t> id;
  // A move may have a `Move::pending_sequence`.
  bool has_pending_moves = false;
  // The meeting's last leave or eviction, while the call has an active stream.
  std::optional<RecordedLeave> streamed_leave;
  // The last event entry that has left the record before its delivery, until that is known. See
  // `RouteEvents`.
  std::optional<uint64_t> unretained_sequence;
  Bytes unknown_fields;

  // An active call has a timeout pending, so it needs a controller although no edge may report it.
  bool IsActive() const {
    return meeting_number != 0 || end_sequence != 0 || recording || pending_dial_count != 0 || meter ||
           active_stream_count || first_held_sequence != 0 || has_pending_moves || unretained_sequence;
  }
  bool operator==(const CallHead&) const = default;
  RONDE_SERIALIZE(controller, sequence, settings_version, meeting_number, end_sequence, presence_time,
                  recording, stop_request_time, recent_results, expiry_time, closed_sessions, room_filter,
                  credentials, pending_dial_count, recent_leavers, generation_offset, is_metered, meter,
                  active_stream_count, first_held_sequence, dropped_results, settings_patch, id,
                  has_pending_moves, streamed_leave, unretained_sequence)
};

class CallRecord {
 public:
  CallHead head;
  CallSettings settings;
  std::map<ParticipantId, DialRecord> dials;
  std::map<LiveStreamId, LiveStreamRecord> live_streams;
  // The encoded OutboxEntry of each commit whose events may be undelivered, by its sequence.
  std::map<uint64_t, std::string> event_entries;

  const DialRecord* FindDial(ParticipantId id) const {
    const auto entry = dials.find(id);
    return entry != dials.end() ? &entry->second : nullptr;
  }
  const LiveStreamRecord* FindLiveStream(LiveStreamId id) const {
    const auto entry = live_streams.find(id);
    return entry != live_streams.end() ? &entry->second : nullptr;
  }
  const std::map<ParticipantId, SessionRecord>& GetSessions() const { return sessions_; }
  const SessionRecord* FindSession(ParticipantId participant_id) const;
  // An identity has at most one session.
  const SessionRecord* FindSession(const std::string& identity) const;
  // A session is in the meeting exactly while it does not wait.
  bool IsAdmitted(const SessionRecord& session) const {
    return !settings.GetAccess(session.ToParticipant()).is_waiting;
  }
  // Whether `session` is a participant of the recorded meeting.
  bool IsRecorded(const SessionRecord& session) const {
    return head.recording && head.recording->Includes(session) && IsAdmitted(session);
  }
  // Returns a room that satisfies `predicate`, and for which a session of `identity` would be another call.
  const SessionRecord* FindRoom(const std::string& identity,
                                const std::function<bool(const SessionRecord&)>& predicate) const;
  // Counts those without `timeout`.
  size_t GetOpenSessionCount() const { return open_session_count_; }
  // Whether its join adds a participant to the tenant: it neither replaces an open session nor follows a
  // move.
  bool IsNewcomer(const Participant& participant) const {
    const SessionRecord* predecessor = FindSession(participant.identity);
    return participant.move_number == 0 && (predecessor == nullptr || predecessor->timeout);
  }
  // No value erases the session.
  void SetSession(ParticipantId participant_id, const std::optional<SessionRecord>& session);

 private:
  std::map<ParticipantId, SessionRecord> sessions_;
  std::map<std::string, ParticipantId> participant_ids_by_identity_;
  size_t open_session_count_ = 0;
};

}  // namespace ronde
