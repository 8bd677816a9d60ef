#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "call/protocol/call_state.h"

namespace ronde {

// Why a participant is no longer in a call. Values are sent between nodes: append only.
enum class DepartureReason : uint8_t { kLeft, kReplaced, kRemoved, kCallEnded, kTimeout };

std::string_view GetName(DepartureReason reason);
// Returns the error for a participant who is refused with kRemoved or kCallEnded.
Error MakeEvictionError(DepartureReason reason);

// What the server API has decided about one call. It is one key in the metadata store, which the controller
// reads and passes on to the edges. Every participant is checked against it, so no token needs revoking.
struct CallSettings {
  // The epoch of the key's revision, so the higher one is the newer. Zero for a call without the key.
  Epoch version{};
  // Nothing below applies from this time on, and the key is deleted.
  WallTime expiry_time;
  // Set from `POST /v1/calls` until the end.
  std::optional<WallTime> creation_time;
  bool has_ended = false;
  // Of the last end. Sessions from before it stay refused when the call is created again.
  std::optional<WallTime> end_time;
  std::set<std::string> removed_identities;
  std::map<std::string, std::set<SourceKind>> muted_kinds_by_identity;
  // Of the composite. Without it, that of the earliest participant applies.
  std::optional<CompositeLayout> layout;
  // Of the last request to end a call that had ended already.
  std::optional<WallTime> repeated_end_time;
  // Of the last change. Unlike `version`, they keep their order through a restore of the metadata store.
  std::optional<WallTime> change_time;
  uint32_t change_generation = 0;
  // The last `change_time` of an earlier generation that these settings include.
  std::optional<WallTime> inherited_change_time;
  // Of those `removed_identities` that came with a PIN. Later calls of the same caller are refused.
  std::map<std::string, WallTime> pin_removal_times;
  // By identity. Its earlier sessions stay removed, also on a node that never had the removal's version.
  std::map<std::string, WallTime> readmission_times;
  // The last request to remove each of `removed_identities` and `readmission_times`, by `HashIdentity`.
  std::map<uint32_t, WallTime> removal_times;
  Bytes unknown_fields;

  static uint32_t HashIdentity(std::string_view identity);
  // The recordings that were started until then must stop.
  std::optional<WallTime> GetLastEndTime() const { return std::max(end_time, repeated_end_time); }
  std::optional<DepartureReason> FindEviction(const Participant& participant, WallTime now) const;
  std::set<SourceKind> GetMutedKinds(const std::string& identity, WallTime now) const;
  void MarkChanged(uint32_t generation, WallTime now);
  // Adds the changes of `copy` that a restore has undone. If these settings were changed without them since,
  // the restrictions of both apply. Returns false if there are none.
  bool MergeCopy(const CallSettings& copy);

  bool operator==(const CallSettings&) const = default;
  RONDE_SERIALIZE(version, expiry_time, creation_time, has_ended, end_time, removed_identities,
                  muted_kinds_by_identity, layout, repeated_end_time, change_time, change_generation,
                  inherited_change_time, pin_removal_times, readmission_times, removal_times)
};

}  // namespace ronde
