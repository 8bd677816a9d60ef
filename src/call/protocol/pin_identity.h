#pragma once

// A PIN proves no identity, so each call of its holder has a new one, "sip-<participant ID>". The ID's low
// bits are a keyed hash of the caller, by which a removal recognises the caller's later calls.

#include <optional>
#include <string>

#include "base/identifiers.h"

namespace ronde {

ParticipantId CreatePinParticipantId(ParticipantId random_id, uint64_t caller_hash);
std::string FormatPinIdentity(ParticipantId participant_id);
// These return nothing for any other kind of identity.
std::optional<ParticipantId> ParsePinIdentity(std::string_view identity);
std::optional<uint32_t> ReadCallerHash(std::string_view identity);
// Whether the identities are equal, or are of two calls that one caller has made with a PIN.
bool IsSameCaller(std::string_view first_identity, std::string_view second_identity);

}  // namespace ronde
