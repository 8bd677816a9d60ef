#pragma once

#include "call/protocol/call_settings.h"
#include "gateway/api/http_router.h"

namespace ronde {

inline constexpr size_t kMaxRestrictedIdentityCount = 1000;

enum class SettingsAction : uint8_t { kCreate, kEnd, kRemove, kReadmit, kMute, kSetLayout };

// An API request that changes a call's settings.
struct SettingsRequest {
  SettingsAction action = SettingsAction::kCreate;
  CallId call_id;  // Empty if `kCreate` leaves the choice to the node.
  std::string identity;
  TimeDelta ttl{};
  SourceKind kind = SourceKind::kMicrophone;
  bool is_muted = true;
  std::optional<CompositeLayout> layout;

  // An empty body is an empty object. An unknown field is an error.
  static Result<SettingsRequest> Parse(SettingsAction action, const ApiRequest& request);
  // Idempotent.
  Status ApplyTo(CallSettings& settings, WallTime now) const;
};

}  // namespace ronde
