#pragma once

// What releases 0.1.0 to 0.2.1 stored about calls. Each struct has the fields up to the last one that the
// migration needs, in their stored order. tests/upgrade pins the bytes.

#include <map>
#include <set>
#include <variant>

#include "base/record_format.h"
#include "call/protocol/call_settings.h"
#include "recording/model/ledger.h"

namespace ronde::legacy {

// Holds the position of a field that is not needed.
using SkippedMessage = std::optional<std::monostate>;

// Each is followed by a call ID.
inline constexpr std::string_view kSettingsPrefix = "call-settings/";
// The value is the ID of the call's active recording.
inline constexpr std::string_view kActiveRecordingPrefix = "active-recordings/";

struct Settings {
  Epoch version{};
  WallTime expiry_time;
  std::optional<WallTime> creation_time;
  bool has_ended = false;
  // Of the last end, also if the call was created again.
  std::optional<WallTime> end_time;
  std::set<std::string> removed_identities;
  std::map<std::string, std::set<SourceKind>> muted_kinds_by_identity;
  std::optional<CompositeLayout> layout;
  std::optional<WallTime> repeated_end_time;

  RONDE_SERIALIZE(version, expiry_time, creation_time, has_ended, end_time, removed_identities,
                  muted_kinds_by_identity, layout, repeated_end_time)
};
using SettingsFormat = RecordFormat<Settings, 2, FixedLayout<Fields<Settings, 7>>>;

// A call had participants, and its recording's record may not say so.
struct MeetingNote {
  // The recording had no encoder for the duration of the note.
  struct UnsavedMeeting {
    RecordingId recording_id;
    PendingStop stop;

    RONDE_SERIALIZE(recording_id, stop)
  };

  uint64_t id = 0;
  CallId call_id;
  WallTime last_occupied_time;
  std::optional<WallTime> video_start_time;
  bool is_withdrawn = false;
  std::optional<WallTime> first_join_time;
  // Everyone who has joined, if nobody was admitted.
  std::set<std::string> unadmitted_identities;
  std::optional<UnsavedMeeting> unsaved_meeting;
  // Such a note only says who may resume.
  SkippedMessage loss;

  WallTime GetFirstTime() const {
    return first_join_time.value_or(video_start_time.value_or(last_occupied_time));
  }
  RONDE_SERIALIZE(id, call_id, last_occupied_time, video_start_time, is_withdrawn, first_join_time,
                  unadmitted_identities, unsaved_meeting, loss)
};

struct WebhookEvent {
  uint64_t sequence = 0;
  WallTime time;
  std::string text;  // A JSON object.

  RONDE_SERIALIZE(sequence, time, text)
};

// The number of takeovers, and of changes. The higher pair is the newer state of a log.
using LogVersion = std::pair<uint64_t, uint64_t>;

// What the receiver has been told about one call, or was going to be. Three nodes had a copy.
struct EventLog {
  struct Member {
    uint64_t join_event_id = 0;
    uint32_t generation = 0;
    std::string identity;
    std::string name;
    WallTime join_time;
    bool is_replaced = false;

    RONDE_SERIALIZE(join_event_id, generation, identity, name, join_time, is_replaced)
  };

  LogVersion version;
  SkippedMessage owner;
  uint64_t session_id = 0;  // Nonzero from `call.started` to `call.ended`.
  std::map<ParticipantId, Member> members;
  SkippedMessage departed_generations;
  std::map<RecordingId, bool> has_stopped_by_recording;
  std::vector<WebhookEvent> pending_events;
  uint64_t next_sequence = 0;
  uint64_t lost_count = 0;
  uint64_t preceding_event_count = 0;
  uint64_t following_event_count = 0;
  std::optional<WallTime> session_start_time;
  // The log's start, which distinguishes it from the call's others.
  std::optional<WallTime> id;
  bool is_uncommitted = false;
  SkippedMessage unconfirmed_replacements;
  // By sequence number.
  std::map<uint64_t, std::string> corrected_texts;

  RONDE_SERIALIZE(version, owner, session_id, members, departed_generations, has_stopped_by_recording,
                  pending_events, next_sequence, lost_count, preceding_event_count, following_event_count,
                  session_start_time, id, is_uncommitted, unconfirmed_replacements, corrected_texts)
};

// The edges' reports that a node could not yet turn into events. Its times are offsets from `id`.
struct Backlog {
  struct Departure {
    Participant participant;
    DepartureReason reason = DepartureReason::kLeft;

    RONDE_SERIALIZE(participant, reason)
  };
  // Each of `participants` is present until its departure or its Silence.
  struct Report {
    std::vector<Participant> participants;
    std::vector<Departure> departures;

    RONDE_SERIALIZE(participants, departures)
  };
  struct Silence {
    std::pair<ParticipantId, uint32_t> connection;
    TimeDelta last_report_offset{};

    RONDE_SERIALIZE(connection, last_report_offset)
  };
  struct SaveFaultChange {
    RecordingId recording_id;
    std::optional<SaveFault> fault;

    RONDE_SERIALIZE(recording_id, fault)
  };
  // No timeout ran until its end.
  struct Pause {
    TimeDelta end_offset{};

    RONDE_SERIALIZE(end_offset)
  };
  struct Input {
    TimeDelta offset{};
    std::variant<Report, Silence, Settings, SaveFaultChange, Pause> change;

    RONDE_SERIALIZE(offset, change)
  };

  WallTime id;
  NodeIdentity owner;
  bool is_committed = false;
  TimeDelta duration{};
  uint64_t first_index = 0;  // Of a page.
  std::vector<Input> inputs;

  RONDE_SERIALIZE(id, owner, is_committed, duration, first_index, inputs)
};

// A record of the ".events" files. It has either `delivered_version`, or a change of the log or of a backlog
// that `incarnation` held.
struct QueueChange {
  CallId call_id;
  // The log keeps its events from `first_sequence` on that precede `events`, and gets those.
  uint64_t first_sequence = 0;
  std::vector<WebhookEvent> events;
  Incarnation incarnation{};
  // Has no events, and only the new members.
  std::optional<EventLog> log;
  std::vector<ParticipantId> departed_ids;
  bool is_removed = false;
  // The log with this ID was delivered up to this version, including the end of each session.
  std::optional<std::pair<WallTime, LogVersion>> delivered_version;
  std::optional<WallTime> backlog_id;
  std::optional<Backlog> backlog_page;

  RONDE_SERIALIZE(call_id, first_sequence, events, incarnation, log, departed_ids, is_removed,
                  delivered_version, backlog_id, backlog_page)
};

}  // namespace ronde::legacy
