#pragma once

// A call's pending events can exceed the size of a message between nodes, so its state is copied in pages.

#include "cluster/transport/lane.h"
#include "gateway/webhook/call_event_log.h"

namespace ronde {

// The rest of a message is for the call's members.
inline constexpr size_t kMaxEventPageSize = kMaxPeerMessageSize / 2;

// Returns `state` with as many events from `first_index` on as fit one message.
CallEventState CreateEventPage(const CallEventState& state, size_t first_index);
bool FitsInOnePage(std::span<const WebhookEvent> events);

class EventPageAssembler {
 public:
  // Returns the state after its last page. A page that does not continue the others is kConflict, and
  // discards them.
  Result<std::optional<CallEventState>> AddPage(CallEventState page);
  size_t GetEventCount() const { return state_.pending_events.size(); }

 private:
  CallEventState state_;
};

}  // namespace ronde
