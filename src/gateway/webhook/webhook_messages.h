#pragma once

// The replication of a call's events; see docs/integrate/webhooks.md. The owner of a call's events is the
// node of its controller. A node answers `FetchEvents` and `StoreEvents` only from the owner in its own view,
// so once it has answered a successor, the predecessor can commit nothing more.

#include "gateway/webhook/call_event_log.h"

namespace ronde {

struct FetchEventsRequest {
  static constexpr MessageType kType{"webhook.fetch_events", Lane::kBulk};
  using Response = std::optional<CallEventState>;

  CallId call_id;
  RONDE_SERIALIZE(call_id)
};

struct StoreEventsRequest {
  static constexpr MessageType kType{"webhook.store_events", Lane::kBulk};
  using Response = std::monostate;

  CallId call_id;
  std::optional<CallEventState> state;  // Absent deletes the copy.
  RONDE_SERIALIZE(call_id, state)
};

// The sender holds a copy. This starts the takeover of a call that has no participant left to report it.
struct EventCopyNotice {
  static constexpr MessageType kType{"webhook.copy_notice", Lane::kControl};
  using Response = std::monostate;

  CallId call_id;
  RONDE_SERIALIZE(call_id)
};

}  // namespace ronde
