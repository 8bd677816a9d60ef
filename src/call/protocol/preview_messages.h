#pragma once

#include "call/protocol/call_settings.h"
#include "cluster/membership/message.h"

namespace ronde {

// What the metadata store has of a call.
struct StoredCall {
  CallSettings settings;
  bool has_active_recording = false;
  std::optional<uint32_t> active_stream_count;  // See `CallHead`.
  bool has_audio_feed = false;                  // Only the call's controller knows it.

  RONDE_SERIALIZE(settings, has_active_recording, active_stream_count, has_audio_feed)
};

// Any node answers it, without the call's controller.
struct StoredCallRequest {
  static constexpr MessageType kType{"call.stored_call", PriorityChannel::kBulk};
  using Response = StoredCall;

  CallId call_id;
  bool needs_head = false;  // See `CheckHome`.

  RONDE_SERIALIZE(call_id, needs_head)
};

// What a join would get now.
struct EntryForecast {
  bool is_waiting = false;
  std::optional<DepartureReason> eviction;
  std::optional<Forwarding> forwarding;  // With the eviction kMoved.

  RONDE_SERIALIZE(is_waiting, eviction, forwarding)
};

// Asks the call's controller to apply the rules of a join to `participant`, without a commit.
struct EntryCheckRequest {
  static constexpr MessageType kType{"call.entry_check", PriorityChannel::kBulk};
  using Response = EntryForecast;

  CallId call_id;
  Participant participant;

  RONDE_SERIALIZE(call_id, participant)
};

}  // namespace ronde
