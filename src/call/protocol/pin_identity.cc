#include "call/protocol/pin_identity.h"

#include <fmt/format.h>

#include <charconv>

namespace ronde {
namespace {

constexpr std::string_view kPrefix = "sip-";
// More bits confuse fewer callers, and leave fewer of an ID's 48 to tell one caller's calls apart.
constexpr uint64_t kCallerHashMask = (1 << 18) - 1;

}  // namespace

ParticipantId CreatePinParticipantId(ParticipantId random_id, uint64_t caller_hash) {
  // The hash is never zero, and so neither is the ID.
  return ParticipantId{(ToInteger(random_id) & ~kCallerHashMask) | (1 + caller_hash % kCallerHashMask)};
}

std::string FormatPinIdentity(ParticipantId participant_id) {
  return fmt::format("{}{}", kPrefix, ToInteger(participant_id));
}

std::optional<ParticipantId> ParsePinIdentity(std::string_view identity) {
  if (!identity.starts_with(kPrefix)) return std::nullopt;
  uint64_t participant_id = 0;
  const char* const end = identity.data() + identity.size();
  const auto [position, error] = std::from_chars(identity.data() + kPrefix.size(), end, participant_id);
  if (error != std::errc() || position != end) return std::nullopt;
  return ParticipantId{participant_id};
}

std::optional<uint32_t> ReadCallerHash(std::string_view identity) {
  const std::optional<ParticipantId> participant_id = ParsePinIdentity(identity);
  if (!participant_id) return std::nullopt;
  return static_cast<uint32_t>(ToInteger(*participant_id) & kCallerHashMask);
}

bool IsSameCaller(std::string_view first_identity, std::string_view second_identity) {
  const std::optional<uint32_t> caller_hash = ReadCallerHash(first_identity);
  return first_identity == second_identity || (caller_hash && caller_hash == ReadCallerHash(second_identity));
}

}  // namespace ronde
