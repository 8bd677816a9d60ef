#include "call/protocol/call_settings.h"

namespace ronde {

std::string_view GetName(DepartureReason reason) {
  constexpr std::array<std::string_view, 5> kNames = {"left", "replaced", "removed", "call_ended", "timeout"};
  return kNames.at(ToInteger(reason));
}

Error MakeEvictionError(DepartureReason reason) {
  return {ErrorCode::kPermissionDenied, reason == DepartureReason::kRemoved
                                            ? "this participant was removed from the call"
                                            : "the call has ended"};
}

std::optional<DepartureReason> CallSettings::FindEviction(const Participant& participant,
                                                          WallTime now) const {
  if (now >= expiry_time) return std::nullopt;
  if (has_ended || (end_time && participant.join_time < *end_time)) return DepartureReason::kCallEnded;
  if (removed_identities.contains(participant.identity)) return DepartureReason::kRemoved;
  return std::nullopt;
}

std::set<SourceKind> CallSettings::GetMutedKinds(const std::string& identity, WallTime now) const {
  const auto entry = muted_kinds_by_identity.find(identity);
  return now < expiry_time && entry != muted_kinds_by_identity.end() ? entry->second : std::set<SourceKind>();
}

}  // namespace ronde
