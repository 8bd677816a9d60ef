#include "call/protocol/call_settings.h"

#include "base/hash.h"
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

uint32_t CallSettings::HashIdentity(std::string_view identity) {
  return static_cast<uint32_t>(ComputeHash(AsBytes(identity)));
}

std::optional<DepartureReason> CallSettings::FindEviction(const Participant& participant,
                                                          WallTime now) const {
  if (now >= expiry_time) return std::nullopt;
  // `end_time` precedes the write of the end, during which participants are still admitted.
  if (has_ended || (end_time && participant.join_time < std::max(end_time, creation_time)))
    return DepartureReason::kCallEnded;
  if (removed_identities.contains(participant.identity)) return DepartureReason::kRemoved;
  if (const auto readmission = readmission_times.find(participant.identity);
      readmission != readmission_times.end() && participant.join_time < readmission->second)
    return DepartureReason::kRemoved;
  // A backend's identity can have the same form, but not the participant's ID.
  if (const std::optional<uint32_t> caller_hash = ReadCallerHash(participant.identity);
      caller_hash && participant.identity == FormatPinIdentity(participant.id)) {
    for (const auto& [identity, removal_time] : pin_removal_times) {
      // Release 0.2.0 readmits an identity without erasing its time.
      if (participant.join_time >= removal_time && ReadCallerHash(identity) == caller_hash &&
          removed_identities.contains(identity))
        return DepartureReason::kRemoved;
    }
  }
  return std::nullopt;
}

std::set<SourceKind> CallSettings::GetMutedKinds(const std::string& identity, WallTime now) const {
  const auto entry = muted_kinds_by_identity.find(identity);
  return now < expiry_time && entry != muted_kinds_by_identity.end() ? entry->second : std::set<SourceKind>();
}

void CallSettings::MarkChanged(uint32_t generation, WallTime now) {
  if (change_generation < generation) inherited_change_time = std::max(inherited_change_time, change_time);
  change_generation = std::max(change_generation, generation);
  change_time = change_time ? std::max(now, *change_time + 1us) : now;
}

bool CallSettings::MergeCopy(const CallSettings& copy) {
  if (change_generation <= copy.change_generation) {
    if (std::tie(copy.change_generation, copy.change_time) <= std::tie(change_generation, change_time))
      return false;
    const Epoch stored_version = std::exchange(*this, copy).version;
    version = std::max(version, stored_version);
    return true;
  }
  if (copy.change_time <= inherited_change_time) return false;
  const std::optional<WallTime> known_change_time = std::exchange(inherited_change_time, copy.change_time);
  expiry_time = std::max(expiry_time, copy.expiry_time);
  removed_identities.insert(copy.removed_identities.begin(), copy.removed_identities.end());
  pin_removal_times.insert(copy.pin_removal_times.begin(), copy.pin_removal_times.end());
  for (const auto& [identity, time] : copy.readmission_times) {
    WallTime& own_time = readmission_times[identity];
    const auto removal = removal_times.find(HashIdentity(identity));
    const bool has_later_removal = removal != removal_times.end() && removal->second > time;
    // The repetition of a readmission that the restore had undone must remove no session.
    const bool is_repeated = time > known_change_time && own_time > copy.change_time && !has_later_removal;
    own_time = is_repeated ? time : std::max(own_time, time);
  }
  for (const auto& [hash, time] : copy.removal_times)
    removal_times[hash] = std::max(removal_times[hash], time);
  for (const auto& [identity, kinds] : copy.muted_kinds_by_identity)
    muted_kinds_by_identity[identity].insert(kinds.begin(), kinds.end());
  if (!layout) layout = copy.layout;
  end_time = std::max(end_time, copy.end_time);
  repeated_end_time = std::max(repeated_end_time, copy.repeated_end_time);
  // A second creation after the last end only repeats the first.
  const std::optional<WallTime> first_creation_time = std::min(creation_time, copy.creation_time);
  creation_time = first_creation_time > GetLastEndTime() ? first_creation_time
                                                         : std::max(creation_time, copy.creation_time);
  has_ended = (has_ended || copy.has_ended) && creation_time <= GetLastEndTime();
  if (has_ended) creation_time.reset();
  return true;
}

}  // namespace ronde
