#pragma once

// The parts of a call's settings with which a host decides who enters, and who may do what.

#include <string>
#include <vector>

#include "base/auth/permissions.h"
#include "base/identifiers.h"
#include "base/units.h"
#include "media/model/source.h"

namespace ronde {

inline constexpr size_t kMaxMetadataSize = 1024;

constexpr Permission GetPublishPermission(SourceKind kind) {
  if (kind == SourceKind::kMicrophone) return Permission::kPublishMicrophone;
  return kind == SourceKind::kScreen ? Permission::kPublishScreen : Permission::kPublishCamera;
}

// What applies to a participant now.
struct ParticipantAccess {
  Permissions permissions = kDefaultPermissions;
  // Whoever waits may do nothing, whatever `permissions` says.
  bool is_waiting = false;
  std::string metadata;

  bool Allows(Permission permission) const { return !is_waiting && permissions.Contains(permission); }
  bool IsListed() const { return !is_waiting && !permissions.Contains(Permission::kHidden); }
  bool CanPublish(SourceKind kind) const {
    return IsListed() && permissions.Contains(GetPublishPermission(kind));
  }
  bool operator==(const ParticipantAccess&) const = default;
  RONDE_SERIALIZE(permissions, is_waiting, metadata)
};

// What a breakout keeps of an identity's last BreakoutUpdate.
struct MainCallUpdate {
  // The part of `AccessOverride::permissions` that is the main call's. It lasts for one visit, since each
  // move carries the main call's permissions along.
  Permissions mask;
  uint64_t sequence = 0;         // In the main call.
  uint64_t commit_sequence = 0;  // In the breakout.

  bool operator==(const MainCallUpdate&) const = default;
  RONDE_SERIALIZE(mask, sequence, commit_sequence)
};

// What a host has decided about one identity. It takes precedence over every token.
struct AccessOverride {
  PermissionChange permissions;
  std::optional<bool> is_waiting;
  std::optional<std::string> metadata;
  std::optional<MainCallUpdate> main_update;  // Only in a breakout.
  // Only there: the `BreakoutUpdate::sequence` of the last update through a link.
  std::optional<uint64_t> link_sequence;

  // Whether a join with this `Participant::move_number` begins a visit after that of `main_update`.
  bool IsLaterVisit(uint64_t move_number) const {
    return main_update && move_number >= main_update->commit_sequence;
  }
  // Returns what applies to such a join.
  PermissionChange GetPermissionsForJoin(uint64_t move_number) const {
    if (!IsLaterVisit(move_number)) return permissions;
    return {permissions.added - main_update->mask, permissions.removed - main_update->mask};
  }
  // Drops the main call's permissions of the previous visit.
  void BeginVisit(uint64_t move_number) {
    permissions = GetPermissionsForJoin(move_number);
    if (IsLaterVisit(move_number)) main_update->mask = {};
  }
  bool operator==(const AccessOverride&) const = default;
  RONDE_SERIALIZE(permissions, is_waiting, metadata, main_update, link_sequence)
};

// Applies to joins. No change of it ends a session.
struct EntryPolicy {
  bool has_waiting_room = false;
  bool is_locked = false;
  uint32_t max_participant_count = 0;  // Zero for no limit.

  bool operator==(const EntryPolicy&) const = default;
  RONDE_SERIALIZE(has_waiting_room, is_locked, max_participant_count)
};

// What one or several participants have joined with.
struct JoinCredentials {
  // Bounds a call's head. A list of this size may lack some PINs.
  static constexpr size_t kMaxPinHashCount = 1024;

  WallTime expiry_time;              // Of a join token or digest credentials.
  std::vector<uint64_t> pin_hashes;  // In the order of their first use.
  WallTime pin_expiry_time;

  void AddCredentials(const JoinCredentials& other);
  bool operator==(const JoinCredentials&) const = default;
  RONDE_SERIALIZE(expiry_time, pin_hashes, pin_expiry_time)
};

// Forwards an identity to another call. It is the only record of a move, so one commit decides it. Edges
// follow it for a connection, a resume and a join. See journal/decisions/moves.md.
struct Move {
  CallId destination;
  // A sequence number of the destination, whose moves and ends up to that number precede this move. Not zero.
  uint64_t number = 0;
  // The sessions from `first_session_number` until this number follow the move. Earlier ones had ended.
  uint64_t sequence = 0;
  uint64_t first_session_number = 0;
  WallTime expiry_time;
  // The identity has joined this call since, or this call has ended the forwarding of its joins.
  bool has_returned = false;
  // The highest `Participant::move_number` with which it has. A repeat of that path passes no barrier again.
  uint64_t return_number = 0;
  // Whether it waited when it was moved. Absent if it had no session, and no host had sent it to wait.
  std::optional<bool> was_waiting;
  // Its override, once an end has cleared that.
  PermissionChange permissions;
  // Of the last change that the breakouts on its path have yet to confirm, or zero.
  uint64_t pending_sequence = 0;
  // Set in the main call once that has recalled it from the breakouts, and in a breakout for the move back.
  std::optional<WallTime> recall_time;
  // In a main call: a Bloom filter of the `CallSettings::breakout_expiry_times` that may have an override or
  // a removal of the identity. It outlasts later moves.
  uint64_t breakout_filter = 0;
  // In a breakout: the identity has only visited it, so the breakout's own grants stay behind.
  bool is_visitor = false;
  std::optional<JoinCredentials> credentials;  // Of a room with a PIN, for its removal.

  // Returns the part of `entry`'s `change` that the identity takes along.
  PermissionChange SelectCarriedChange(const AccessOverride& entry, PermissionChange change) const {
    if (!is_visitor) return change;
    const Permissions hidden{Permission::kHidden};
    const Permissions grants = (change.added - hidden) | (hidden - (hidden - change.removed));
    const Permissions own_grants = grants - entry.main_update.value_or(MainCallUpdate()).mask;
    return {change.added - own_grants, change.removed - own_grants};
  }
  // Whether the destination may have a session of the identity, or may still accept one.
  bool IsOutstanding() const { return pending_sequence != 0 || (!recall_time && return_number < sequence); }
  bool operator==(const Move&) const = default;
  RONDE_SERIALIZE(destination, number, sequence, first_session_number, expiry_time, has_returned,
                  return_number, was_waiting, permissions, pending_sequence, recall_time, breakout_filter,
                  is_visitor, credentials)
};

// Where a participant must join next, and as what.
struct Forwarding {
  CallId destination;
  uint64_t move_number = 0;
  Permissions permissions;
  // The move's `sequence`. A join with this `move_number` returns to the forwarding call.
  uint64_t source_sequence = 0;

  bool operator==(const Forwarding&) const = default;
  RONDE_SERIALIZE(destination, move_number, permissions, source_sequence)
};

}  // namespace ronde
