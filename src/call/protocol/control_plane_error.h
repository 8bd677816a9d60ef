#pragma once

#include "base/result.h"

namespace ronde {

// Refuses a join or a change that cannot be committed now. Its outcome is unknown.
inline Error MakeControlPlaneError(const std::string& detail) {
  // About the election of an etcd leader. Each attempt also waits for its own timeout.
  constexpr TimeDelta kRetryDelay = 500ms;
  return {ErrorCode::kUnavailable, "the control plane is unavailable: " + detail, kRetryDelay,
          "control_plane_unavailable"};
}

}  // namespace ronde
