#pragma once

// A main call owns the removals, permissions and the end of the identities that it has moved to its
// breakouts. See journal/decisions/breakout_updates.md.

#include <string>
#include <string_view>

#include "base/auth/permissions.h"
#include "base/identifiers.h"
#include "call/protocol/breakout_id.h"

namespace ronde {

inline bool IsBreakout(std::string_view call_id) { return GetMainCallId(call_id) != call_id; }

// The main call's current state of one moved identity, for a breakout on that identity's path.
struct BreakoutUpdate {
  std::string identity;
  CallId breakout_id;
  uint64_t move_number = 0;    // The `Move::number` of the move into `breakout_id`.
  uint64_t move_sequence = 0;  // The `Move::sequence` in the main call.
  uint64_t sequence = 0;       // The `Move::pending_sequence`. It orders the updates of one identity.
  PermissionChange permissions;
  // The identity must return to the main call, which then admits or refuses it.
  bool is_recall = false;
  bool is_readmission = false;
  // If it is not zero, the main call's meeting has ended with this `CallSettings::min_session_number`.
  uint64_t end_sequence = 0;
  // The path has reached `breakout_id` for the second time, and so ends there.
  bool is_last = false;
  // It follows a BreakoutLink, and no move. `sequence` is then the version of the main call's settings.
  bool is_linked = false;
  bool is_removal = false;  // Only with `is_linked`.
  // For `is_removal`: the identity has joined `breakout_id` with a PIN of that breakout, or may have.
  bool may_have_breakout_pin = false;

  RONDE_SERIALIZE(identity, breakout_id, move_number, move_sequence, sequence, permissions, is_recall,
                  is_readmission, end_sequence, is_last, is_linked, is_removal, may_have_breakout_pin)
};

}  // namespace ronde
