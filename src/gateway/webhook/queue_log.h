#pragma once

#include <deque>

#include "call/protocol/expiring_log.h"
#include "gateway/webhook/call_event_log.h"

namespace ronde {

// Keeps the pending events and the open stays of calls on a node's disk, for a crash of all nodes with a
// copy. It also keeps the versions that were delivered, which make another node's recovered state obsolete.
class QueueLog {
 public:
  // `scheduler` and `disk` must outlive this object.
  QueueLog(Scheduler& scheduler, Disk& disk, Incarnation incarnation);

  // Returns the calls with a state of an earlier incarnation once, as soon as they are read.
  std::optional<std::vector<CallId>> FinishLoading();
  // Returns the call's state of the latest such incarnation, or null.
  const CallEventState* FindRecoveredState(const CallId& call_id) const;
  void RemoveRecoveredState(const CallId& call_id, const EventLogVersion& log_version);

  // Notes that everything up to `log_version` was delivered, including the end of each stay.
  void AddDeliveredVersion(const CallId& call_id, const EventLogVersion& log_version);
  std::vector<EventLogVersion> ListDeliveredVersions(const CallId& call_id) const;

  // Appends the changes since the last call. `states` has every call that this incarnation holds.
  void WriteStates(const std::map<CallId, const CallEventState*>& states);

 private:
  // Has either `delivered_version`, or a change of the state that `incarnation` held.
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

    RONDE_SERIALIZE(call_id, first_sequence, events, incarnation, state, departed_ids, is_removed,
                    delivered_version)
  };
  struct RecoveredState {
    CallEventState state;
    uint64_t first_sequence = 0;
  };
  struct WrittenState {
    EventLogVersion log_version;
    uint64_t first_sequence = 0;
    WebhookEvent last_event;
    std::map<ParticipantId, uint64_t> join_event_ids;
    Timestamp renewal_time = Timestamp::min();
  };

  void LoadChange(ByteView record);
  bool InsertDeliveredVersion(const CallId& call_id, const EventLogVersion& log_version);
  void WriteState(const CallId& call_id, const CallEventState& state);
  void WriteEvents(const CallId& call_id, const CallEventState& state, WrittenState& written);
  void AppendChange(const Change& change);

  Scheduler& scheduler_;
  const Incarnation incarnation_;
  bool is_loaded_ = false;
  std::map<CallId, std::map<Incarnation, RecoveredState>> recovered_states_;
  std::map<CallId, WrittenState> written_states_;
  std::multimap<CallId, EventLogVersion> delivered_versions_;
  std::deque<std::multimap<CallId, EventLogVersion>::iterator> delivery_order_;
  ExpiringLog log_;
};

}  // namespace ronde
