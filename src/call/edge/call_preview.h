#pragma once

#include "base/auth/tokens.h"
#include "call/edge/edge_context.h"
#include "call/protocol/call_settings.h"

namespace ronde {

// What the holder of a join token may know of the call that its join would enter.
struct CallPreview {
  JoinClaims claims;
  uint32_t participant_count = 0;
  bool is_recording = false;
  // Set if the join would be refused.
  std::optional<DepartureReason> eviction;
  // If false, etcd did not answer: `is_recording` is true because it may be, and `eviction` may be missing.
  bool is_complete = true;
  // What a join would get.
  ParticipantAccess access;
  // To which a join would probably be redirected.
  std::optional<NodeId> call_node;
  bool is_streamed = false;
  bool has_audio_feed = false;  // Known only while the call has participants.
};

// Verifies `token` and asks its call's controller. `callback` may run at once.
void FetchCallPreview(const EdgeContext& context, const std::string& token, const KeyRing& token_key,
                      std::function<void(const Result<CallPreview>&)> callback);

}  // namespace ronde
