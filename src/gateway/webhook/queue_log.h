#pragma once

#include <deque>

#include "call/protocol/expiring_log.h"
#include "gateway/webhook/backlog_record.h"

namespace ronde {

// Keeps the pending events and the open stays of calls on a node's disk, for a crash of all nodes with a
// copy. It also keeps the versions that were delivered, which make another node's recovered state obsolete.
class QueueLog {
 public:
  // The references must outlive this object.
  QueueLog(Scheduler& scheduler, Disk& disk, Counters& counters, Incarnation incarnation);

  // Returns the calls with a state of an earlier incarnation once, as soon as they are read.
  std::optional<std::vector<CallId>> FinishLoading();
  // Returns the call's state of the latest such incarnation, or null.
  const CallEventState* FindRecoveredState(const CallId& call_id) const;
  void RemoveRecoveredState(const CallId& call_id, const EventLogVersion& log_version);

  // Notes that everything up to `log_version` was delivered, including the end of each stay.
  void AddDeliveredVersion(const CallId& call_id, const EventLogVersion& log_version);
  // Makes each state up to the end of the term of `log_version` obsolete, since a successor continues it.
  void InvalidateTerm(const CallId& call_id, EventLogVersion log_version);
  std::vector<EventLogVersion> ListDeliveredVersions(const CallId& call_id) const;

  // Appends the changes since the last call. `states` has every call that this incarnation holds.
  void WriteStates(const std::map<CallId, const CallEventState*>& states);
  void WriteBacklog(const CallId& call_id, const BacklogRecord& backlog, size_t first_index);
  // Notes that a log has the backlog's events, which makes it obsolete on every disk.
  void RemoveBacklog(const CallId& call_id, WallTime backlog_id);
  // Turns a written backlog that the call's log lacks into a recovered state, as a restart does. Its
  // `log_id` is the backlog's `id`.
  void RecoverBacklog(const CallId& call_id, const BacklogRecord& backlog);

 private:
  // Has either `delivered_version`, or a change of the state or of a backlog that `incarnation` held.
  struct Change {
    CallId call_id;
    // The queue keeps its events from `first_sequence` on that precede `events`, and gets those.
    uint64_t first_sequence = 0;
    std::vector<WebhookEvent> events;
    Incarnation incarnation{};
    // Has no events, and only the new members.
    std::optional<CallEventState> state;
    std::vector<ParticipantId> departed_ids;
    bool is_removed = false;
    std::optional<EventLogVersion> delivered_version;
    std::optional<WallTime> backlog_id;
    std::optional<BacklogRecord> backlog_page;

    RONDE_SERIALIZE(call_id, first_sequence, events, incarnation, state, departed_ids, is_removed,
                    delivered_version, backlog_id, backlog_page)
  };
  // The greatest is delivered first: an incarnation's state, then its backlogs from the oldest on.
  struct Origin {
    Incarnation incarnation{};
    std::optional<WallTime> backlog_id;

    bool operator<(const Origin& other) const {
      return std::tie(incarnation, other.backlog_id) < std::tie(other.incarnation, backlog_id);
    }
  };
  struct RecoveredState {
    CallEventState state;
    uint64_t first_sequence = 0;
    BacklogRecord backlog;  // Until the log is loaded.
  };
  struct WrittenState {
    EventLogVersion log_version;
    uint64_t first_sequence = 0;
    WebhookEvent last_event;
    std::map<ParticipantId, uint64_t> join_event_ids;
    Timestamp renewal_time = Timestamp::min();
  };

  void LoadChange(ByteView record);
  CallEventState ReplayBacklog(const CallId& call_id, const BacklogRecord& backlog);
  bool InsertDeliveredVersion(const CallId& call_id, const EventLogVersion& log_version);
  void WriteState(const CallId& call_id, const CallEventState& state);
  void WriteEvents(const CallId& call_id, const CallEventState& state, WrittenState& written);
  void AppendChange(const Change& change);

  Scheduler& scheduler_;
  Counters& counters_;
  const Incarnation incarnation_;
  bool is_loaded_ = false;
  std::map<CallId, std::map<Origin, RecoveredState>> recovered_states_;
  std::map<CallId, WrittenState> written_states_;
  std::multimap<CallId, EventLogVersion> delivered_versions_;
  std::deque<std::multimap<CallId, EventLogVersion>::iterator> delivery_order_;
  ExpiringLog log_;
};

}  // namespace ronde
