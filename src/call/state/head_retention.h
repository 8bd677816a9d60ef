#pragma once

#include "call/state/call_record.h"
#include "call/state/home_claimer.h"

namespace ronde {

// The range of `ChangeSettings::ttl` that the API accepts.
inline constexpr TimeDelta kMinSettingsTtl = 3h;
inline constexpr TimeDelta kMaxSettingsTtl = 30 * 24h;

// Returns when the head of an idle call without settings is deleted. A later removal or restriction must
// outlast the tokens and PINs that have joined, which only the head knows. `home_claimer` is null in a single
// cell.
inline WallTime GetHeadDeletionTime(const CallHead& head, const HomeClaimer* home_claimer) {
  // A cell is retired only once it has no head.
  if (home_claimer != nullptr && home_claimer->GetTable().GetSelf().state == CellState::kDraining)
    return head.expiry_time;
  // Any change outlasts a token that expires within the shortest ttl.
  const WallTime credential_time =
      std::max(head.credentials.expiry_time - kMinSettingsTtl, head.credentials.pin_expiry_time);
  return std::clamp(credential_time, head.expiry_time, head.expiry_time + kMaxSettingsTtl);
}

}  // namespace ronde
