#pragma once

// The replication of a call's events; see docs/integrate/webhooks.md. The owner of a call's events is the
// node of its controller. A node answers `FetchEvents` and `StoreEvents` only from the owner in its own view,
// so once it has answered a successor, the predecessor can commit nothing more.

#include "gateway/webhook/backlog_record.h"

namespace ronde {

struct FetchEventsRequest {
  static constexpr MessageType kType{"webhook.fetch_events", Lane::kBulk};
  using Response = std::optional<CallEventState>;

  CallId call_id;
  std::optional<uint64_t> first_event_index;  // Asks for one page.
  // Asks for the state from the node's disk, which is otherwise the response only without a copy in memory.
  bool is_recovered = false;
  RONDE_SERIALIZE(call_id, first_event_index, is_recovered)
};

struct StoreEventsRequest {
  static constexpr MessageType kType{"webhook.store_events", Lane::kBulk};
  using Response = std::monostate;

  CallId call_id;
  std::optional<CallEventState> state;  // Absent deletes the copy.
  // A retransmission can reach a restarted node after the owner has deleted the other copies.
  std::optional<NodeIdentity> holder;
  std::optional<EventLogVersion> delivered_version;  // Of a deletion because nothing is left.
  // Of a deletion: see CallEventState. Each complete request also ends the receiver's BacklogRecords.
  std::set<WallTime> replayed_backlog_ids;
  RONDE_SERIALIZE(call_id, state, holder, delivered_version, replayed_backlog_ids)
};

struct StoreBacklogRequest {
  static constexpr MessageType kType{"webhook.store_backlog", Lane::kBulk};
  using Response = uint64_t;  // The number of the record's inputs that the receiver has.

  CallId call_id;
  BacklogRecord page;
  NodeIdentity holder;
  RONDE_SERIALIZE(call_id, page, holder)
};

struct FetchBacklogRequest {
  static constexpr MessageType kType{"webhook.fetch_backlog", Lane::kBulk};
  using Response = std::optional<BacklogRecord>;  // A page. One without inputs is the last.

  CallId call_id;
  WallTime backlog_id;
  uint64_t first_index = 0;
  RONDE_SERIALIZE(call_id, backlog_id, first_index)
};

struct RemoveRecoveredEventsRequest {
  static constexpr MessageType kType{"webhook.remove_recovered_events", Lane::kBulk};
  using Response = std::monostate;

  CallId call_id;
  EventLogVersion log_version;
  bool is_delivered = false;  // Otherwise the owner's state continues that log.
  RONDE_SERIALIZE(call_id, log_version, is_delivered)
};

// One of several pages. A node of release 0.2.0 does not know this type, so it takes no page for a whole
// copy.
struct StoreEventPageRequest {
  static constexpr MessageType kType{"webhook.store_event_page", Lane::kBulk};
  using Response = std::monostate;

  StoreEventsRequest page;
  RONDE_SERIALIZE(page)
};

// Brings the copy of `base_version` up to date, without repeating its events. The receiver keeps the last
// `state.preceding_event_count` of those, and appends `state.pending_events`.
struct UpdateEventsRequest {
  static constexpr MessageType kType{"webhook.update_events", Lane::kBulk};
  using Response = std::monostate;

  CallId call_id;
  std::pair<uint64_t, uint64_t> base_version;
  CallEventState state;
  RONDE_SERIALIZE(call_id, base_version, state)
};

// The sender holds a copy. This starts the takeover of a call that has no participant left to report it.
struct EventCopyNotice {
  static constexpr MessageType kType{"webhook.copy_notice", Lane::kControl};
  using Response = std::monostate;

  CallId call_id;
  // What edges reported to the sender while it owned the call, and is in no log or copied BacklogRecord.
  std::vector<Departure> departures;
  bool is_recovered = false;  // The copy is from the sender's disk.
  RONDE_SERIALIZE(call_id, departures, is_recovered)
};

}  // namespace ronde
