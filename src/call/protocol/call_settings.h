#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "call/protocol/call_state.h"
#include "call/protocol/host_controls.h"

namespace ronde {

// Why a participant is no longer in a call, or is refused. Stored values: append only.
enum class DepartureReason : uint8_t {
  kLeft,
  kReplaced,
  kRemoved,
  kCallEnded,
  kTimeout,
  kMoved,
  kLocked,
  kFull,
  kTenantFull
};

std::string_view GetName(DepartureReason reason);
// Returns the error for a participant whom the settings refuse.
Error MakeEvictionError(DepartureReason reason);

struct Removal {
  // If the identity came with a PIN, its caller's sessions from this number on are refused too.
  uint64_t sequence = 0;
  // The removal lasts until they expire. Their PINs admit no new session.
  JoinCredentials credentials;
  // Nor do this many of the first PINs in `CallHead::credentials`, or any PIN if that list was full.
  uint32_t used_pin_count = 0;

  bool operator==(const Removal&) const = default;
  RONDE_SERIALIZE(sequence, credentials, used_pin_count)
};

// A breakout in which identities have rights that no move has given them.
struct BreakoutLink {
  uint64_t identity_filter = 0;  // A Bloom filter.
  WallTime expiry_time;
  // The identities that have joined with a PIN of the breakout, each with the expiry time of its entry.
  std::map<std::string, WallTime> pin_callers;
  // Unless it is zero, `pin_callers` lacks a caller beyond its limit, whose entry would expire then.
  WallTime overflow_expiry_time;

  bool operator==(const BreakoutLink&) const = default;
  RONDE_SERIALIZE(identity_filter, expiry_time, pin_callers, overflow_expiry_time)
};

// What the server API has decided about one call. Only `ApplyCommand` changes it. The controller passes it on
// to the edges, which check every participant against it, so no token needs revoking.
struct CallSettings {
  // The call's sequence number at the last change, so the higher one is the newer.
  Epoch version{};
  // When the controller clears everything below. Absent if there is nothing to clear.
  std::optional<WallTime> expiry_time;
  // Set from `POST /v1/calls` until the end.
  std::optional<WallTime> creation_time;
  // Set from the end until the next `POST /v1/calls`.
  std::optional<WallTime> end_time;
  // Earlier sessions and moves precede an end, and stay refused when the call is created again.
  uint64_t min_session_number = 0;
  std::map<std::string, Removal> removals;
  // By readmitted identity. Its earlier sessions stay removed.
  std::map<std::string, uint64_t> min_session_numbers;
  std::map<std::string, std::set<SourceKind>> muted_kinds_by_identity;
  // Of the composite. Without it, that of the earliest participant applies.
  std::optional<CompositeLayout> layout;
  EntryPolicy entry_policy;
  // The sessions before this number have left the waiting room, unless an override says otherwise.
  uint64_t admission_sequence = 0;
  std::map<std::string, AccessOverride> overrides;  // By identity.
  std::map<std::string, Move> moves;                // By identity.
  // Their video precedes that of the speakers in every view. At most `kMaxCompositeTiles`.
  std::vector<std::string> pinned_identities;
  // In a breakout: the `BreakoutUpdate::end_sequence` that has ended its last meeting.
  uint64_t main_end_sequence = 0;
  // In a main call: the breakouts that it has used, each with the time at which it forgets that one.
  std::map<CallId, WallTime> breakout_expiry_times;
  std::map<CallId, BreakoutLink> breakout_links;  // In a main call.
  // The `Exclusion::sequence` of the recording. An edge admits nobody while its state of the call is older.
  uint64_t exclusion_sequence = 0;
  Bytes unknown_fields;

  // A participant without a session number counts as one who joins now.
  std::optional<DepartureReason> FindEviction(const Participant& participant) const;
  std::set<SourceKind> GetMutedKinds(const std::string& identity) const;
  ParticipantAccess GetAccess(const Participant& participant) const;
  // Whether the source is neither muted nor forbidden.
  bool CanPublish(const Participant& participant, SourceKind kind) const;
  // Returns where the identities are that were moved and have not returned.
  std::map<std::string, CallId> ListDestinations() const;
  Forwarding CreateForwarding(const Move& move, const Participant& participant) const;
  // Returns a value for each session whose eviction is kMoved.
  std::optional<Forwarding> FindForwarding(const Participant& participant) const;

  bool operator==(const CallSettings&) const = default;
  RONDE_SERIALIZE(version, expiry_time, creation_time, end_time, min_session_number, removals,
                  min_session_numbers, muted_kinds_by_identity, layout, entry_policy, admission_sequence,
                  overrides, moves, pinned_identities, main_end_sequence, breakout_expiry_times,
                  breakout_links, exclusion_sequence)
};

}  // namespace ronde
