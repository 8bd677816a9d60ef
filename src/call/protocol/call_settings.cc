#include "call/protocol/call_settings.h"

#include <algorithm>

#include "call/protocol/pin_identity.h"

namespace ronde {

std::string_view GetName(DepartureReason reason) {
  constexpr std::array<std::string_view, 9> kNames = {"left",        "replaced",  "removed",
                                                      "call_ended",  "timeout",   "moved",
                                                      "call_locked", "call_full", "tenant_participant_limit"};
  return kNames.at(ToInteger(reason));
}

Error MakeEvictionError(DepartureReason reason) {
  switch (reason) {
    case DepartureReason::kRemoved:
      return {ErrorCode::kPermissionDenied, "this participant was removed from the call"};
    case DepartureReason::kMoved:
      return {ErrorCode::kPermissionDenied, "this participant was moved to another call"};
    case DepartureReason::kLocked:
      return {ErrorCode::kPermissionDenied, "the call is locked"};
    case DepartureReason::kFull:
      return {ErrorCode::kPermissionDenied, "the call has reached its max_participants"};
    case DepartureReason::kTenantFull:
      return {.code = ErrorCode::kPermissionDenied,
              .message = "the call's tenant has reached its max_participants",
              .cause = std::string(GetName(reason))};
    default:
      return {ErrorCode::kPermissionDenied, "the call has ended"};
  }
}

void JoinCredentials::AddCredentials(const JoinCredentials& other) {
  expiry_time = std::max(expiry_time, other.expiry_time);
  pin_expiry_time = std::max(pin_expiry_time, other.pin_expiry_time);
  for (const uint64_t hash : other.pin_hashes) {
    if (pin_hashes.size() < kMaxPinHashCount && std::ranges::count(pin_hashes, hash) == 0)
      pin_hashes.push_back(hash);
  }
}

std::optional<DepartureReason> CallSettings::FindEviction(const Participant& participant) const {
  // The join was committed after these settings, which may be outdated.
  if (participant.session_number > ToInteger(version)) return std::nullopt;
  const uint64_t session_number = participant.GetSessionOrder();
  const bool is_removed = removals.contains(participant.identity);
  // A host may end a breakout as soon as its participants are moved back.
  if (!is_removed && FindForwarding(participant)) return DepartureReason::kMoved;
  if (end_time || session_number < min_session_number) return DepartureReason::kCallEnded;
  if (is_removed) return DepartureReason::kRemoved;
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

ParticipantAccess CallSettings::GetAccess(const Participant& participant) const {
  ParticipantAccess access{participant.permissions, participant.has_joined_waiting &&
                                                        participant.GetSessionOrder() > admission_sequence};
  const auto entry = overrides.find(participant.identity);
  if (entry == overrides.end()) return access;
  return {entry->second.permissions.ApplyTo(access.permissions),
          entry->second.is_waiting.value_or(access.is_waiting), entry->second.metadata.value_or("")};
}

bool CallSettings::CanPublish(const Participant& participant, SourceKind kind) const {
  return GetAccess(participant).CanPublish(kind) && !GetMutedKinds(participant.identity).contains(kind);
}

std::map<std::string, CallId> CallSettings::ListDestinations() const {
  std::map<std::string, CallId> destinations;
  for (const auto& [identity, move] : moves) {
    if (!move.has_returned && move.sequence > min_session_number)
      destinations.emplace(identity, move.destination);
  }
  return destinations;
}

std::optional<Forwarding> CallSettings::FindForwarding(const Participant& participant) const {
  const auto entry = moves.find(participant.identity);
  if (entry == moves.end()) return std::nullopt;
  const Move& move = entry->second;
  if (participant.GetSessionOrder() < move.first_session_number ||
      participant.GetSessionOrder() >= move.sequence)
    return std::nullopt;
  return CreateForwarding(move, participant);
}

Forwarding CallSettings::CreateForwarding(const Move& move, const Participant& participant) const {
  PermissionChange change = move.permissions;
  if (const auto entry = overrides.find(participant.identity); entry != overrides.end()) {
    const AccessOverride& access = entry->second;
    change.AppendChange(move.SelectCarriedChange(
        access, participant.session_number != 0 ? access.permissions
                                                : access.GetPermissionsForJoin(participant.move_number)));
  }
  return {move.destination, move.number, change.ApplyTo(participant.permissions), move.sequence};
}

}  // namespace ronde
