#include "call/protocol/call_settings.h"

#include "call/protocol/pin_identity.h"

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

void JoinCredentials::AddCredentials(const JoinCredentials& other) {
  // Bounds a call's head. Most calls have one PIN.
  constexpr size_t kMaxPinHashCount = 16;
  expiry_time = std::max(expiry_time, other.expiry_time);
  for (const uint64_t hash : other.pin_hashes) {
    if (pin_hashes.size() == kMaxPinHashCount && !pin_hashes.contains(hash))
      pin_hashes.erase(pin_hashes.begin());
    pin_hashes.insert(hash);
  }
}

std::optional<DepartureReason> CallSettings::FindEviction(const Participant& participant) const {
  // The join was committed after these settings, which may be outdated.
  if (participant.session_number > ToInteger(version)) return std::nullopt;
  const uint64_t session_number = participant.GetSessionOrder();
  if (end_time || session_number < min_session_number) return DepartureReason::kCallEnded;
  if (removals.contains(participant.identity)) return DepartureReason::kRemoved;
  if (const auto readmission = min_session_numbers.find(participant.identity);
      readmission != min_session_numbers.end() && session_number < readmission->second)
    return DepartureReason::kRemoved;
  // A backend's identity can have the same form, but not the participant's ID.
  if (const std::optional<uint32_t> caller_hash = ReadCallerHash(participant.identity);
      caller_hash && participant.identity == FormatPinIdentity(participant.id)) {
    for (const auto& [identity, removal] : removals) {
      if (session_number >= removal.sequence && ReadCallerHash(identity) == caller_hash)
        return DepartureReason::kRemoved;
    }
  }
  return std::nullopt;
}

std::set<SourceKind> CallSettings::GetMutedKinds(const std::string& identity) const {
  const auto entry = muted_kinds_by_identity.find(identity);
  return entry != muted_kinds_by_identity.end() ? entry->second : std::set<SourceKind>();
}

}  // namespace ronde
