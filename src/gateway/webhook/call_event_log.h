#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/counters.h"
#include "base/io/scheduler.h"
#include "call/protocol/call_messages.h"

namespace ronde {

// A participant whom no edge reports for this long has left. It outlasts every failover.
inline constexpr TimeDelta kParticipantTimeout = 20s;
// A call ends this long after its last participant has left, so that reloading a page does not end it.
inline constexpr TimeDelta kEmptyCallTimeout = 5s;
// A queue with an older event is discarded.
inline constexpr TimeDelta kMaxEventAge = 24h;
inline constexpr size_t kMaxEventsPerCall = 20'000;

struct WebhookEvent {
  uint64_t sequence = 0;
  WallTime time;
  std::string text;         // A JSON object.
  uint64_t lost_count = 0;  // Of an `events.lost`.

  RONDE_SERIALIZE(sequence, time, text, lost_count)
};

// Names a CallEventState among all that its call has had.
struct EventLogVersion {
  WallTime log_id;
  std::pair<uint64_t, uint64_t> version;

  bool Includes(const EventLogVersion& other) const {
    return log_id == other.log_id && version >= other.version;
  }
  RONDE_SERIALIZE(log_id, version)
};

// What the receiver has been told about one call, or will be. This is the state that is replicated.
struct CallEventState {
  struct Member {
    uint64_t join_event_id = 0;
    uint32_t generation = 0;
    std::string identity;
    std::string name;
    WallTime join_time;
    // Its last connection was superseded, and no report has named a later one.
    bool is_replaced = false;
    std::optional<JoinSequence> join_sequence;

    Participant DescribeJoin() const { return {.join_time = join_time, .join_sequence = join_sequence}; }
    RONDE_SERIALIZE(join_event_id, generation, identity, name, join_time, is_replaced, join_sequence)
  };

  // A `participant.left` with the reason `replaced`, whose edge may yet report a leave.
  struct UnconfirmedReplacement {
    ParticipantId participant_id{};
    uint32_t generation = 0;

    RONDE_SERIALIZE(participant_id, generation)
  };

  // The number of takeovers, and of changes. The higher pair is the newer state.
  std::pair<uint64_t, uint64_t> version;
  NodeIdentity owner;
  uint64_t session_id = 0;  // Nonzero from `call.started` to `call.ended`.
  std::map<ParticipantId, Member> members;
  // The last generation of those who left most recently. Reports about it are stale.
  std::vector<std::pair<ParticipantId, uint32_t>> departed_generations;
  std::map<std::string, bool> has_stopped_by_recording;
  std::vector<WebhookEvent> pending_events;
  uint64_t next_sequence = 0;
  uint64_t lost_count = 0;  // Since the last `events.lost`.
  // Of a page (event_pages.h): the pending events before and after its own.
  uint64_t preceding_event_count = 0;
  uint64_t following_event_count = 0;
  // The first join of the current session. Absent in a state of release 0.2.0.
  std::optional<WallTime> session_start_time;
  // When an owner started without a state. Its successors keep the value. Absent in a state of release 0.2.0.
  std::optional<WallTime> log_id;
  // The backups may lack `log_id`, so a successor may report the same stays in another log.
  bool is_uncommitted = false;
  // Both are by the sequence number of a pending event. `pending_events` is append-only, for its updates.
  std::map<uint64_t, UnconfirmedReplacement> unconfirmed_replacements;
  std::map<uint64_t, std::string> corrected_texts;
  // Of a response to FetchEventsRequest: the state is from the sender's QueueLog, or empty without `log_id`.
  bool is_recovered = false;
  // Of any such response: see QueueLog.
  std::vector<EventLogVersion> delivered_versions;
  // Of any such response: the BacklogRecords that the sender holds.
  std::set<WallTime> held_backlog_ids;
  // The latest BacklogRecords whose events this log has had, if they were copied.
  std::set<WallTime> replayed_backlog_ids;

  EventLogVersion GetLogVersion() const { return {log_id.value_or(WallTime()), version}; }
  uint64_t GetFirstPendingSequence() const { return next_sequence - pending_events.size(); }
  // Returns the sequence number before which no event's text can change any more.
  uint64_t GetFinalSequence() const {
    return unconfirmed_replacements.empty() ? next_sequence : unconfirmed_replacements.begin()->first;
  }
  // True if the end of a session or of a recording has yet to be announced.
  bool NeedsEndEvents() const;

  RONDE_SERIALIZE(version, owner, session_id, members, departed_generations, has_stopped_by_recording,
                  pending_events, next_sequence, lost_count, preceding_event_count, following_event_count,
                  session_start_time, log_id, is_uncommitted, unconfirmed_replacements, corrected_texts,
                  is_recovered, delivered_versions, held_backlog_ids, replayed_backlog_ids)
};

// Turns the edges' reports about one call into events. A successor continues from the state, and derives the
// same ID for the end of anything that was announced.
class CallEventLog {
 public:
  // Starts a new term. `get_capacity` returns the most events that may be pending. With `replay_start_time`,
  // the log's clock starts in the past.
  CallEventLog(CallId call_id, CallEventState state, Scheduler& scheduler, Counters& counters,
               std::function<size_t()> get_capacity, std::optional<Timestamp> replay_start_time = {});

  void ApplyReport(std::span<const Participant> participants, std::span<const Departure> departures);
  // Removes those of `lost_ids`, whose connections have ended, whose identity has had a later stay.
  void RemoveReplacedMembers(const std::set<ParticipantId>& lost_ids);
  // `recordings` are all of the call from `FindFirstActiveRecording` on, and may include earlier ones.
  void ApplyRecordings(std::span<const RecordingSummary> recordings);
  std::optional<RecordingId> FindFirstActiveRecording() const;
  // No listing for `ApplyRecordings` may be in progress, since it could omit the recording.
  void ReportRecordingStart(const RecordingId& recording_id);
  void ReportSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault);
  // Returns false if the queue is full.
  bool ReportUpload(const RecordingId& recording_id, const UploadedCopy& copy);
  // Call if the previous owner failed, since it may have had events that it had not yet copied.
  void ReportRecovery();
  // True while a member is overdue, since no report may then bring the call's settings.
  bool NeedsSettings() const;
  // Removes the members that `settings` evict, also those whom no edge serves any more, and ends an empty
  // session that precedes their end.
  void ApplySettings(const CallSettings& settings);
  // Call about once a second.
  void ExpireParticipants();
  // Call if the edges' silence says nothing until `start_time`, because this node was cut off.
  void RestartTimeouts(Timestamp start_time);
  // In a replay: moves the log's clock to `time`, and applies the timeouts on the way.
  void AdvanceReplay(Timestamp time);
  // In a replay: derives the IDs of the next events from `seed`, so that another replay repeats them.
  void SetReplaySeed(uint64_t seed) { replay_seed_ = seed; }
  void AddReplayedBacklog(WallTime backlog_id);
  // `participant` was present until `last_report_time`. Returns false unless it is a member's connection.
  bool ExtendTimeout(const Participant& participant, Timestamp last_report_time);
  // Returns the log's clock to the present.
  void FinishReplay();
  // Removes the events before `end_sequence`.
  void AcknowledgeEvents(uint64_t end_sequence);
  // Counts every pending event as lost. Unless `must_announce`, a finished call gets no `events.lost`.
  void DiscardEvents(bool must_announce);
  // A log is committed once the backups have one of its events, and while each successor keeps `log_id`.
  void SetCommitted(bool is_committed);
  // Appends the events of another log that all its holders have lost, and the end of its stays and session.
  // There must be no session, which those would seem to end.
  void AppendRecoveredState(CallEventState recovered);
  // Takes the reason `replaced` for true where the edge has not reported in time.
  void ExpireReplacements();
  // Returns the pending events before `end_sequence`, with their corrections.
  std::vector<WebhookEvent> ListEvents(uint64_t end_sequence) const;

  const CallEventState& GetState() const { return state_; }
  // Returns the state without its first `first_index` pending events. Its cost does not depend on those.
  CallEventState CopyStateFrom(size_t first_index);
  // True if there is nothing to deliver and nothing whose end must be announced.
  bool IsFinished() const;

 private:
  struct Expiry {
    Timestamp time;
    DepartureReason reason = DepartureReason::kTimeout;
  };

  Timestamp GetNow() const { return replay_time_.value_or(scheduler_.GetNow()); }
  // `key` distinguishes the events of one type that have the same replay seed.
  uint64_t GenerateEventId(uint64_t key = 0);
  bool IsOverdue(const Expiry& expiry) const;
  void RestartTimeout(ParticipantId participant_id, const CallEventState::Member& member);
  // True if a report of `participant` must not start a stay.
  bool MayHaveDeparted(const Participant& participant) const;
  // True if a slow node has carried out the join after a member's, which its client sent later.
  bool IsAbandonedJoin(const Participant& participant) const;
  // Removes the earlier session of a new participant's identity, so that its "left" precedes the "joined".
  void RemovePredecessor(const Participant& participant, std::span<const Departure> departures);
  void ConfirmReplacement(const Participant& participant, DepartureReason reason);
  void AddParticipant(const Participant& participant);
  void RemoveParticipant(ParticipantId participant_id, DepartureReason reason);
  void EndSession(std::string_view reason);
  void AddParticipantEvent(std::string_view action, ParticipantId participant_id, boost::json::object fields);
  void AddEvent(const std::string& id, std::string_view type, boost::json::object fields);
  void AppendEvent(const std::string& id, std::string_view type, boost::json::object fields);
  void ReportLostEvents();

  const CallId call_id_;
  CallEventState state_;
  Scheduler& scheduler_;
  Counters& counters_;
  const std::function<size_t()> get_capacity_;
  std::map<ParticipantId, Expiry> expiries_;
  Timestamp empty_time_;
  Timestamp min_timeout_start_time_;
  std::optional<Timestamp> replay_time_;
  std::optional<uint64_t> replay_seed_;
  std::deque<CallEventState::Member> departed_members_;  // The latest of this term.
  Epoch settings_version_{};
};

}  // namespace ronde
