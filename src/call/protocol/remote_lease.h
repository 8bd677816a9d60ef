#pragma once

// An edge in another cell than a call's home serves it under a lease from the controller, since the home
// cannot revoke that edge. See docs/develop/remote-edges.md and models/remote_lease.pml.

#include "call/protocol/settings_patch.h"
#include "cluster/membership/message.h"
#include "cluster/membership/node_record.h"

namespace ronde {

// Counted by the edge from when it sent a report, and by the controller from when it answered it.
inline constexpr TimeDelta kRemoteLeaseDuration = 2500ms;
inline constexpr TimeDelta kRemoteReportInterval = 400ms;
// What an edge has published before it stopped reaches every other region within this time. It also covers a
// clock rate error of 4% over the lease.
inline constexpr TimeDelta kRemoteTransitAllowance = 250ms;

enum class RemoteLeaseGrant : uint8_t {
  kNone,
  // From a controller that has not read the call's settings. It applies only to a lease that has not ended.
  kExtension,
  kFull,
};

// From the controller to each edge with a lease, which confirms them with a report.
struct RemoteSettingsUpdate {
  static constexpr MessageType kType{"call.remote_settings", PriorityChannel::kControl};

  CallId call_id;
  CallSettings settings;  // Empty if `patch` has a value.
  std::optional<SettingsPatch> patch;

  RONDE_SERIALIZE(call_id, settings, patch)
};

// To each node of the cell. The response is true if the receiver has the sender's view or a later one, and no
// lease is running that it granted for a call that it no longer controls.
struct LeaseCoverageRequest {
  static constexpr MessageType kType{"call.lease_coverage", PriorityChannel::kControl};
  using Response = bool;

  ViewVersion view_version{};
  // Of the schedulable nodes. A restarted watch gives a view a higher version than the others will ever have.
  uint64_t view_hash = 0;

  RONDE_SERIALIZE(view_version, view_hash)
};

}  // namespace ronde
